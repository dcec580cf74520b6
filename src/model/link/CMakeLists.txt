skein_library(link skein_timeline PkgConfig::highway)

# Highway includes these files again for each instruction set. With trapping maths, GCC leaves a loop scalar
# if it rounds or chooses between two results. No value changes.
set_source_files_properties(geometry_lanes.cc noise_lanes.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON SKIP_PRECOMPILE_HEADERS ON
                            COMPILE_OPTIONS -fno-trapping-math)

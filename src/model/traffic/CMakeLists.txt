skein_library(traffic skein_link skein_routing PkgConfig::highway)

# Highway includes these files again for each instruction set.
set_source_files_properties(alarms.cc rounds.cc size_lanes.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON SKIP_PRECOMPILE_HEADERS ON)
# Or else, before AVX-512, GCC makes no vector code of a loop that chooses between two results. No value changes.
set_source_files_properties(rounds.cc PROPERTIES COMPILE_OPTIONS -fno-trapping-math)

# No value changes. The compiler may then divide in every lane, and choose afterwards.
set_source_files_properties(rounds.cc PROPERTIES COMPILE_OPTIONS -fno-trapping-math)

skein_library(traffic skein_link PkgConfig::highway)

# Highway includes these files again for each instruction set.
set_source_files_properties(alarms.cc piece_skips.cc rounds.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

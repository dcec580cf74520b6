skein_library(routing skein_topology PkgConfig::highway TESTS_USE skein_timeline)

# Highway includes this file again for each instruction set.
set_source_files_properties(sweeps.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON SKIP_PRECOMPILE_HEADERS ON)

skein_library(handover skein_routing PkgConfig::highway TESTS_USE skein_timeline)

# Highway includes this file again for each instruction set.
set_source_files_properties(spread_draws.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON SKIP_PRECOMPILE_HEADERS ON)

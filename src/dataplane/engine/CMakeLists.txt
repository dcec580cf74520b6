skein_library(engine skein_peers skein_cell skein_keepers skein_front PkgConfig::highway TESTS_USE skein_access)

# The oracle takes real packets from one endpoint to another.
if(TARGET forward_test)
  target_link_libraries(forward_test PRIVATE skein_edge)
endif()

# For sleep_watch.cc.
if(TARGET engine_test)
  target_link_options(engine_test PRIVATE LINKER:--wrap=nanosleep)
endif()

# Highway includes these files again for each instruction set.
set_source_files_properties(bins.cc deliveries.cc plain_downlinks.cc plain_hops.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON SKIP_PRECOMPILE_HEADERS ON)

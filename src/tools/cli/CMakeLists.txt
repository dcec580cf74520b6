skein_library(cli CONTROL skein_sweep skein_view CLI11::CLI11)

# Of several copies of an inline function the linker keeps the first, so the fully optimised folders lead. Objects are
# linked directly, which also keeps the commands: they register themselves, and nothing refers to them.
get_property(fast GLOBAL PROPERTY SKEIN_FAST_LIBRARIES)
get_property(control GLOBAL PROPERTY SKEIN_CONTROL_LIBRARIES)
add_executable(skein)
foreach(library IN LISTS fast control)
  target_sources(skein PRIVATE $<TARGET_OBJECTS:${library}>)
endforeach()
target_link_libraries(skein PRIVATE skein_cli)
set_target_properties(skein PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}")

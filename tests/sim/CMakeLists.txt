# The sanitizers cannot follow a switch of stacks, so only the plain build has the simulator.
if(NOT SKEIN_TESTS OR SKEIN_SANITIZE)
  return()
endif()
find_package(Boost REQUIRED COMPONENTS context)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_executable(simulator ${sources})
target_include_directories(simulator PRIVATE "${PROJECT_SOURCE_DIR}/tests")
target_link_libraries(simulator PRIVATE skein_sweep Boost::context CLI11::CLI11)
set_target_properties(simulator PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}/tests")
add_dependencies(unit_tests simulator)

# Seeds 0 to 999 of every world, in pieces that run side by side.
foreach(first RANGE 0 900 100)
  add_test(NAME Simulator.From${first} COMMAND simulator --from ${first} --seeds 100)
endforeach()
add_test(NAME Simulator.ASeedReplaysExactly COMMAND simulator --seeds 20 --twice)
# A request is in flight at a cut, just before the run ends.
foreach(seed 2126 20393)
  add_test(NAME Simulator.ARefusalIsCertain${seed} COMMAND simulator --world runs --from ${seed} --seeds 1)
endforeach()
# A host is given up while it is both paused and cut off.
add_test(NAME Simulator.AHostThatMissedItsWarningLeaves COMMAND simulator --world timeouts --from 1386 --seeds 1)
# The links of one cut are given up some milliseconds apart.
foreach(seed 1543 8855)
  add_test(NAME Simulator.OneCutTakesOneSideDown${seed} COMMAND simulator --world runs --from ${seed} --seeds 1)
endforeach()

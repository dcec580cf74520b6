include("${CMAKE_CURRENT_LIST_DIR}/embed.cmake")
include("${CMAKE_CURRENT_LIST_DIR}/precompiled.cmake")

if(SKEIN_TESTS)
  add_library(test_support STATIC tests/unit/support/source_folder.cc)
  target_include_directories(test_support PUBLIC tests/unit)
  target_compile_definitions(test_support PRIVATE SKEIN_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
endif()

# skein_library(NAME [CONTROL] LIBRARY... [TESTS_USE LIBRARY...]) builds src/FOLDER, the current folder, as skein_NAME.
# CONTROL marks a folder that does nothing for each packet, record or terminal. It is optimised less, to build sooner.
# With SKEIN_TESTS it also builds tests/unit/FOLDER/*.cc as NAME_test, and each bench/micro/FOLDER/FILE.cc as
# FILE. A build for libFuzzer makes each tests/fuzz/FOLDER/FILE.cc into FILE. All those also link TESTS_USE.
function(skein_library name)
  cmake_parse_arguments(PARSE_ARGV 1 arg CONTROL "" TESTS_USE)
  file(RELATIVE_PATH folder "${PROJECT_SOURCE_DIR}/src" "${CMAKE_CURRENT_SOURCE_DIR}")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  add_library(skein_${name} STATIC ${sources})
  target_include_directories(skein_${name} PUBLIC "${PROJECT_SOURCE_DIR}/src")
  target_link_libraries(skein_${name} PUBLIC ${arg_UNPARSED_ARGUMENTS})
  if(arg_CONTROL)
    skein_use_precompiled(skein_${name} control)
    set_property(GLOBAL APPEND PROPERTY SKEIN_CONTROL_LIBRARIES skein_${name})
  else()
    skein_use_precompiled(skein_${name} fast)
    set_property(GLOBAL APPEND PROPERTY SKEIN_FAST_LIBRARIES skein_${name})
  endif()

  if(SKEIN_SANITIZE MATCHES "fuzzer-no-link")
    file(GLOB fuzzers CONFIGURE_DEPENDS "${PROJECT_SOURCE_DIR}/tests/fuzz/${folder}/*.cc")
    foreach(source IN LISTS fuzzers)
      get_filename_component(program "${source}" NAME_WE)
      add_executable(${program} "${source}")
      target_link_libraries(${program} PRIVATE skein_${name} ${arg_TESTS_USE} -fsanitize=fuzzer)
      set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}/fuzz")
    endforeach()
  endif()
  if(NOT SKEIN_TESTS)
    return()
  endif()

  file(GLOB tests CONFIGURE_DEPENDS "${PROJECT_SOURCE_DIR}/tests/unit/${folder}/*.cc")
  if(tests)
    add_executable(${name}_test ${tests})
    add_dependencies(unit_tests ${name}_test)
    skein_use_precompiled(${name}_test test)
    target_link_libraries(${name}_test PRIVATE skein_${name} ${arg_TESTS_USE} GTest::gmock GTest::gtest_main
                                               ${rapidcheck_library} test_support)
    set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}/tests")
    # This test needs its threads to be on a core: an engine rightly blames itself for a wait that it slept through.
    set(alone "RealTime.AWaitIsPutDownTo*")
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 TEST_FILTER "-${alone}"
                         PROPERTIES ENVIRONMENT "RC_PARAMS=seed=1")
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 TEST_FILTER "${alone}"
                         PROPERTIES LABELS alone)
  endif()

  file(GLOB benchmarks CONFIGURE_DEPENDS "${PROJECT_SOURCE_DIR}/bench/micro/${folder}/*.cc")
  foreach(source IN LISTS benchmarks)
    get_filename_component(program "${source}" NAME_WE)
    add_executable(${program} "${source}")
    target_link_libraries(${program} PRIVATE skein_${name} ${arg_TESTS_USE} benchmark::benchmark_main test_support)
    set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}/bench")
  endforeach()
endfunction()

# The libraries' headers that most folders read are compiled once for each level of optimisation.
set(fast_options "")
set(fast_headers
    <algorithm> <atomic> <chrono> <condition_variable> <deque> <filesystem> <functional> <future> <map> <memory> <mutex>
    <optional> <set> <span> <string> <thread> <unordered_map> <variant> <vector> <fmt/format.h>)
if(NOT SKEIN_SANITIZE)
  set(control_options -O1)
endif()
set(control_headers ${fast_headers} <nlohmann/json.hpp> <spdlog/spdlog.h>)
set(test_options ${control_options})
set(test_headers ${control_headers} <gmock/gmock.h> <gtest/gtest.h>)

set(kinds fast control)
if(SKEIN_TESTS)
  list(APPEND kinds test)
endif()
file(CONFIGURE OUTPUT "${PROJECT_BINARY_DIR}/empty.cc" CONTENT "")
foreach(kind IN LISTS kinds)
  add_library(${kind}_headers OBJECT "${PROJECT_BINARY_DIR}/empty.cc")
  target_link_libraries(${kind}_headers PRIVATE Threads::Threads fmt::fmt spdlog::spdlog Boost::headers)
  target_compile_options(${kind}_headers PRIVATE ${${kind}_options})
  target_precompile_headers(${kind}_headers PRIVATE ${${kind}_headers})
endforeach()
if(SKEIN_TESTS)
  target_link_libraries(test_headers PRIVATE GTest::gmock)
endif()

# skein_use_precompiled(TARGET fast|control|test) gives TARGET those headers, and the options that they were compiled with.
function(skein_use_precompiled target kind)
  target_compile_options(${target} PRIVATE ${${kind}_options})
  target_precompile_headers(${target} REUSE_FROM ${kind}_headers)
endfunction()

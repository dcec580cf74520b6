#pragma once

#include <chrono>
#include <thread>

#include "base/time.hh"

namespace skein {

// False if the condition did not hold in time.
template <typename Condition>
bool poll_until(Nanos longest, const Condition& condition) {
  constexpr std::chrono::milliseconds kStep{10};
  const auto deadline = std::chrono::steady_clock::now() + longest;
  for (; !condition(); std::this_thread::sleep_for(kStep)) {
    if (std::chrono::steady_clock::now() > deadline) return false;
  }
  return true;
}

}  // namespace skein

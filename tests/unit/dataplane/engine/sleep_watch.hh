#pragma once

#include <atomic>

#include "base/time.hh"

namespace skein {

// Sees the sleeps that one thread asks for, which a busy machine cannot change, and lets it skip them.
// It must outlive that thread.
struct SleepWatch {
  static constexpr Nanos kLong = std::chrono::milliseconds{1};

  void watch_this_thread();

  std::atomic<int> short_sleeps{0}, long_sleeps{0};
};

}  // namespace skein

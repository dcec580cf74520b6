#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "base/time.hh"

namespace skein {

// Sleeps until the span has passed, or the stop is asked for.
inline void rest_for(Nanos span, const std::stop_token& stop) {
  if (span <= Nanos{0}) return;
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  stopped.wait_for(lock, stop, span, [] { return false; });
}

}  // namespace skein

#pragma once

#include <ctime>

#include "base/time.hh"

namespace skein {

// For the clocks of clock_gettime(2) that std::chrono lacks.
inline Nanos read_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds{time.tv_sec} + Nanos{time.tv_nsec};
}

}  // namespace skein

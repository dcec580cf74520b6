#pragma once

#include <cstdlib>

#include "base/time.hh"

// Switches for the measurements of journal/slack.md.
namespace skein::probe {

inline int64_t number(const char* name, int64_t otherwise) {
  const char* const text = std::getenv(name);
  return text != nullptr ? std::atoll(text) : otherwise;
}
inline Nanos span(const char* name, int64_t otherwise_us) {
  return std::chrono::microseconds{number(name, otherwise_us)};
}

inline const Nanos kStep = span("K_STEP", 2000), kUnpack = span("K_UNPACK", 2000), kPost = span("K_POST", 250),
                   kLeeway = span("K_LEEWAY", 2000);
inline const int64_t kSlabs = number("K_SLABS", 0), kTimes = number("K_TIMES", 0), kShort = number("K_SHORT", 1);
inline const Nanos kIdle = span("K_IDLE", 100), kOwner = span("K_OWNER", 0);
inline const int64_t kTwice = number("K_TWICE", 0), kRoam = number("K_ROAM", 0), kExtra = number("K_EXTRA", 0);

}  // namespace skein::probe

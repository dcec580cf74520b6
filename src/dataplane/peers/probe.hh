#pragma once

#include <cstdlib>

#include "base/time.hh"

// Switches for the measurements of journal/slack.md. Every host must have the same variables.
namespace skein::probe {

inline Nanos span(const char* name, int64_t otherwise_us) {
  const char* const text = std::getenv(name);
  return std::chrono::microseconds{text != nullptr ? std::atoll(text) : otherwise_us};
}

// For each window. With 0 every packet is parked for the whole slack, even into the next slot.
inline const Nanos kTaper = span("SKEIN_TAPER_US", 3);
inline const Nanos kDelay = span("SKEIN_DELAY_US", 0);  // Of every frame, on the wall clock.
inline const Nanos kStep = span("SKEIN_STEP_US", 2000), kUnpack = span("SKEIN_UNPACK_US", 6000);
// Each worker writes the backlogs of its buckets, every 5 ms, to a file whose name starts with this.
inline const char* const kBacklogs = std::getenv("SKEIN_BACKLOGS");
inline const bool kMoves = std::getenv("SKEIN_NO_MOVES") == nullptr;

inline std::chrono::microseconds parking_at(RunTime time, RunTime start, RunTime end, Nanos slack) {
  const int64_t windows = std::min(time - start, end - Nanos{1} - time) / Nanos{125'000};
  return std::chrono::floor<std::chrono::microseconds>(kTaper == Nanos{0} ? slack : std::min(slack, windows * kTaper));
}

}  // namespace skein::probe

#pragma once

#include <algorithm>

#include "dataplane/scheduler/window.hh"

// With background.slack, a synthetic packet that changes host is parked before it reaches its next router, so
// every lookahead between hosts is that much longer. Parking tapers to nothing at both ends of a slot. No
// packet is then parked into other routes or another cut, and the queues that form as a slot starts do so as
// in the exact model: journal/slack.md.
namespace skein {

// The taper, for each window. Crossing traffic runs that much faster or slower on it: 2.4%.
inline constexpr std::chrono::microseconds kTaper{3};
static_assert(kTaper < kWindow, "a later window is never parked until before an earlier one");

// For a packet that is due at `time`, in the slot with these ends. It is the same throughout a window.
inline std::chrono::microseconds parking_at(RunTime time, RunTime slot_start, RunTime slot_end, Nanos slack) {
  const int64_t windows = std::min(time - slot_start, slot_end - Nanos{1} - time) / kWindow;
  return std::min(std::chrono::floor<std::chrono::microseconds>(slack), windows * kTaper);
}

}  // namespace skein

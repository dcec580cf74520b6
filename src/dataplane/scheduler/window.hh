#pragma once

#include "model/topology/epoch.hh"

namespace skein {

// Workers release packets a window at a time, once the window has ended. An epoch is a whole number of
// windows.
inline constexpr Nanos kWindow{125'000};
static_assert(kWindow <= kMinLinkDelay && std::chrono::milliseconds{1} % kWindow == Nanos{0});

inline RunTime round_to_window(RunTime time) { return time - time.time_since_epoch() % kWindow; }

// Workers post their packets for other hosts at multiples of this.
inline constexpr Nanos kPostEvery = 2 * kWindow;

}  // namespace skein

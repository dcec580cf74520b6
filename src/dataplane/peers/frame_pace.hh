#pragma once

#include <algorithm>

#include "dataplane/scheduler/window.hh"
#include "base/probe.hh"

namespace skein {

// What a frame needs from one host's workers to another's, nearly always, between virtual machines.
inline constexpr Nanos kFrameTrip = std::chrono::microseconds{2500};

// A frame costs about 0.1 ms at each end, so the peers are shared out between this many tasks.
inline constexpr unsigned kFrameLanes = 3;

// How far a watermark moves between frames. What is left of the lookahead covers the frame's trip, and
// stalls. With many peers up to half goes by even so, since each frame delays those behind it. Either way a
// waiting peer has a watermark at least a window past this host's progress, so two hosts never wait for each
// other.
inline Nanos frame_step(Nanos lookahead, unsigned hosts, Nanos longest = Nanos::max()) {
  const Nanos kLongestStep = probe::kStep;
  const Nanos wanted = std::min({lookahead * 3 / 10, kLongestStep, longest});
  return std::max(std::min(std::max(wanted, hosts * kWindow), lookahead / 2) / kWindow * kWindow, kWindow);
}

}  // namespace skein

#pragma once

#include <algorithm>

#include "dataplane/scheduler/window.hh"

namespace skein {

// What a frame needs from one host's workers to another's, nearly always, between virtual machines.
inline constexpr Nanos kFrameTrip = std::chrono::microseconds{2500};

// A frame costs about 0.1 ms at each end, so the peers are shared out between this many tasks.
inline constexpr unsigned kFrameLanes = 3;

// Part of the slack is spent on fewer and larger parcels and frames, and on leaving them to idle threads.
// Over half is left for hosts to drift apart: journal/speed-with-slack.md.
struct SlackShares {
  explicit constexpr SlackShares(Nanos slack)
      : post_every(slack >= 16 * kMillisecond ? kMillisecond : kPostEvery),
        longest_step(std::clamp(slack / 4, 2 * kMillisecond, 10 * kMillisecond)),
        patience(std::min(slack / 10, 2 * kMillisecond)) {}

  static constexpr Nanos kMillisecond = std::chrono::milliseconds{1};
  Nanos post_every;  // It divides every epoch.
  Nanos longest_step;
  Nanos patience;  // As PeerPort's.
};

// How far a watermark moves between frames. What is left of the lookahead covers the frame's trip, and
// stalls. With many peers up to half goes by even so, since each frame delays those behind it. Either way a
// waiting peer has a watermark at least a window past this host's progress, so two hosts never wait for each
// other.
inline Nanos frame_step(Nanos lookahead, unsigned hosts, Nanos longest) {
  const Nanos wanted = std::min(lookahead * 3 / 10, longest);
  return std::max(std::min(std::max(wanted, hosts * kWindow), lookahead / 2) / kWindow * kWindow, kWindow);
}

}  // namespace skein

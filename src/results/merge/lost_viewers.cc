#include "results/merge/lost_viewers.hh"

#include <utility>

namespace skein {

void LostViewers::Viewer::count_stall(uint32_t end_ms, UserTally& tally) const {
  if (end_ms <= runs_dry_ms) return;
  ++tally.stalls;
  tally.stalls_ms += end_ms - runs_dry_ms;
}

// A host's first playback of a viewer is of one segment.
void LostViewers::take(HostId host, Playback playback, UserTally& tally) {
  Viewer& viewer = viewers_.try_emplace(playback.connection, Viewer{host}).first->second;
  if (viewer.host != host) viewer.count_stall(playback.runs_dry_ms - Playback::kSegmentMs, tally);
  viewer = {host, playback.runs_dry_ms};
}

void LostViewers::close(RunTime stop, HostSet down, UserTally& tally) {
  const auto stop_ms = std::chrono::ceil<std::chrono::milliseconds>(stop.time_since_epoch()).count();
  for (const auto& [connection, viewer] : std::exchange(viewers_, {}))
    if (contains(down, viewer.host)) viewer.count_stall(static_cast<uint32_t>(stop_ms), tally);
}

}  // namespace skein

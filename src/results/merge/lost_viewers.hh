#pragma once

#include <cstddef>
#include <unordered_map>

#include "base/host_set.hh"
#include "model/users/tally.hh"

namespace skein {

// A host counts a stall when it ends. This counts those of one entry that no host saw end, since the viewer's
// was lost. The viewer starts anew on another, which does not know what it had left to play.
class LostViewers {
 public:
  // In order of time. A stall that this ends goes into `tally`.
  void take(HostId host, Playback playback, UserTally& tally);
  // Once the entry has stopped. Hosts that are not `down` count their own.
  void close(RunTime stop, HostSet down, UserTally& tally);

 private:
  struct Viewer {
    HostId host{};
    uint32_t runs_dry_ms = 0;

    void count_stall(uint32_t end_ms, UserTally& tally) const;
  };

  std::unordered_map<uint32_t, Viewer> viewers_;  // By connection.
};

}  // namespace skein

#pragma once

#include <string>

#include "model/users/tally.hh"

namespace skein {

// A traffic entry whose users back off, or whose load follows a path.
struct UserEntry {
  uint32_t entry = 0;  // Its position in the scenario's `traffic`.
  std::string model, from, to;
  uint32_t flows = 0;
  RunTime start{}, stop{};
};

// What some of such an entry's users did in one second. A host may write several for one second and entry.
struct UserSecond {
  uint32_t second = 0, entry = 0;
  UserTally tally;
  std::vector<Playback> playbacks;  // Each viewer's are in order.
};

}  // namespace skein

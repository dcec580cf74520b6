#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.hh"
#include "base/time.hh"

namespace skein {

// Which host has each satellite. With slack it decides which packets are parked, so a result holds its cuts.
struct TimedCut {
  RunTime at{};  // It holds from the first slot that starts then or later.
  std::vector<HostId> host_of;

  bool operator==(const TimedCut&) const = default;
};

// Runs of satellites in their order, as HOST*COUNT with spaces between: "0*800 1*784".
std::string runs_text(std::span<const HostId> host_of);
// Empty unless `text` has that form, and exactly so many satellites.
std::optional<std::vector<HostId>> parse_runs(std::string_view text, size_t satellites);

// The table to add to the end of a scenario.
std::string table_text_of(const TimedCut& cut);
// How many hosts a run needs to follow them.
unsigned hosts_for(std::span<const TimedCut> cuts);

}  // namespace skein

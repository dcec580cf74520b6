#pragma once

#include <string>
#include <vector>

#include "results/merge/part.hh"
#include "results/verdict/summary.hh"

namespace skein {

// Follows the logs, which are in the hosts' order, from their start. Where they part it goes with the most
// hosts, and of equals with the earliest. So it finds every change that was answered: that was synced on
// hosts which outnumber the rest. Returns a position in `logs`, which may not be empty.
size_t most_agreed_log(std::span<const std::span<const AppliedChange>> logs);

HostSet hosts_up(const Summary& summary);
// The hosts whose sky the result describes: those that are up. If none is, those that its log has not taken
// down, or before format 7 none.
HostSet side_of_result(std::span<const Part> parts, const Summary& summary);

// It stands before them in a result's scenario.toml, in every release.
inline constexpr std::string_view kChangesHeading =
    "\n# The changes that were made during the run. Without them, this is how it began.\n";

// The run's log of changes, as [[changes]] tables to add to its scenario. After a partition each side has its
// own, and this is that of the hosts that are up, or if none is, the one that most hosts agreed on.
// What only another side was asked for follows as comments, since it did not happen to this side's packets.
// Parts of format 2 give the longest log of a host that is up, and no comments.
std::string merge_changes(std::span<const Part> parts, const Summary& summary);
// Of any such, and of a side that may have had some, but whose records are not here.
std::vector<std::string> warn_of_other_sides(std::span<const Part> parts, const Summary& summary);

// Whether two hosts had gone their own ways by that epoch: one has lost the other, and the sky had changed.
bool have_parted(const Part& a, const Part& b, EpochId epoch);

}  // namespace skein

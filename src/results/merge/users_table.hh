#pragma once

#include <filesystem>
#include <span>

#include "model/scenario/scenario.hh"
#include "results/merge/part.hh"
#include "results/verdict/summary.hh"

namespace skein {

// For a run's header.
std::vector<UserEntry> describe_users(const Scenario& scenario);

// The sums of the run's entries that have users. If there are any, and a folder, it writes users.csv there.
std::vector<UserSummary> merge_users(const RunHeader& header, std::span<const Part> parts,
                                     const Summary& summary, const std::filesystem::path* folder);

}  // namespace skein

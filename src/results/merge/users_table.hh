#pragma once

#include <filesystem>
#include <span>

#include "model/scenario/scenario.hh"
#include "results/merge/part.hh"
#include "results/verdict/user_summary.hh"

namespace skein {

// For a run's header.
std::vector<UserEntry> describe_users(const Scenario& scenario);

// Writes users.csv, if the run had any such entries, and returns their sums.
std::vector<UserSummary> write_users(const RunHeader& header, std::span<const Part> parts,
                                     const std::filesystem::path& folder);

}  // namespace skein

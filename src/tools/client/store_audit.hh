#pragma once

#include <set>

#include "tools/client/host_directory.hh"

namespace skein {

// Sends every host a request that is answered with Done. Returns their notes and failures, each with its
// host.
std::vector<std::string> trouble_from_each(const HostDirectory& directory, const ControlMessage& request);

enum class Trouble : uint8_t { kAll, kFailuresOnly };

// The same for a request to check the stores. It shows how far the slowest host has come.
std::vector<std::string> check_stores(const HostDirectory& directory, const AskRepair& request,
                                      Trouble wanted = Trouble::kAll);

// A line for each result that cannot be fetched.
std::vector<std::string> broken_results(const Listing& listing);

// The runs whose results have fewer copies than the hosts could hold.
std::set<std::string> runs_short_of_copies(const Listing& listing);

std::set<std::string> saved_runs_in(const Listing& listing);

}  // namespace skein

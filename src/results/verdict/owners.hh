#pragma once

#include "results/verdict/summary.hh"

namespace skein {

// Fills in the moves and takeovers, the satellites that each host had last, and those among the `nodes_down`
// of a host that is down. Requires that the summary has marked such hosts.
void list_owners(Summary& summary, const RunHeader& header, std::span<const HostFacts> hosts);

}  // namespace skein

#pragma once

#include "model/topology/network.hh"
#include "record/run_records.hh"

namespace skein {

// A header with everything that follows from the scenario. The caller adds the run's id, start, hosts and
// placement.
RunHeader describe_network(const Network& network);

}  // namespace skein

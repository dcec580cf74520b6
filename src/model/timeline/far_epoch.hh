#pragma once

#include "model/topology/epoch.hh"

namespace skein {

// An epoch far into a run, in which one endpoint has the satellite that the run would give it. Only the slots
// that can bear on that are built. So other terminals' satellites may be wrong, and it has no outages or
// routes.
Epoch far_epoch(const Network& network, EndpointId endpoint, uint64_t number);

}  // namespace skein

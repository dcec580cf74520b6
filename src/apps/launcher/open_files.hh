#pragma once

#include "model/placement/placement.hh"

namespace skein {

// Throws std::runtime_error, with the remedy, if the host's endpoints and applications could need more open
// files than it may have.
void require_open_files(const Scenario& scenario, const Placement& placement, HostId host);

}  // namespace skein

#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/host_set.hh"
#include "model/scenario/scenario.hh"

namespace skein {

// Each endpoint's host. Those that name none are spread evenly over the hosts that are not `slow`, but one
// that is named in another's command shares its host if there is room: packets between them are then timed by
// one clock, and need no hold. Throws InputError if an endpoint asks for a host that is not in `host_names`.
std::vector<HostId> place_endpoints(const Scenario& scenario, std::span<const std::string> host_names,
                                    HostSet slow = 0);

}  // namespace skein

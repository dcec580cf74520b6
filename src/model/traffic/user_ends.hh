#pragma once

#include "model/topology/epoch.hh"

namespace skein {

// For an end of a connection that is no router. One that stands for an endpoint is wherever routes to it
// lead.
inline NodeId satellite_of_end(const Network& network, const Slot& slot, const UserSettings& users,
                               NodeId end) {
  return (users.along ? slot.routed_to : slot.satellite_of)[network.terminal_of(end)];
}

}  // namespace skein

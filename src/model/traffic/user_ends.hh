#pragma once

#include "model/topology/epoch.hh"

namespace skein {

// For an end of a connection that is no router. One that stands for an endpoint is wherever routes to it
// lead.
inline NodeId satellite_of_end(const Network& network, const Slot& slot, const UserSettings& users,
                               NodeId end) {
  return (users.along ? slot.routed_to : slot.satellite_of)[network.terminal_of(end)];
}

// Load along a pair's path is addressed to their server's gateway, unless a user's next hops may give the
// server other routes.
inline bool addresses_load_to_servers(const Scenario& scenario) {
  return scenario.routing.next_hops || !scenario.control.command.empty();
}

}  // namespace skein

#pragma once

#include <map>
#include <vector>

#include "model/topology/epoch.hh"

namespace skein {

// What one router passes on, of some steady traffic.
struct RoutedShare {
  NodeId router{};
  uint32_t link = kNoSuchLink;  // Without one, it leaves the sky there.
  double amount = 0;
};

struct Spreading {
  std::optional<SplitKey> flow;  // If it is all one flow, which takes only the way that it draws.
  bool heeds_rows = true;        // Or else ties come before next hops.
  bool is_many = true;  // A `flow` that takes the likeliest tie stands for many, which next hops split.
};

// Where a slot's routes take the traffic for `to` that starts at some routers, if each fork gets its due
// share. A link may come more than once.
std::vector<RoutedShare> spread_over_routes(const Network& network, const Slot& slot,
                                            std::map<NodeId, double> starts, NodeId to, const Spreading& how);

// The most that can be sent from `first` before that fills a satellite or a link. 0 if it passes none.
double filling_bps(const Network& network, const Epoch& epoch, NodeId first, NodeId to, const Spreading& how);

}  // namespace skein

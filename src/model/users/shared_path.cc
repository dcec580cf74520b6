#include "model/users/shared_path.hh"

#include "model/routing/path.hh"
#include "model/routing/route_spread.hh"

namespace skein {

double narrowest_shared_bps(const Network& network, const Epoch& epoch, NodeId from, NodeId to) {
  std::vector<NodeId> routers = trace_path(network, epoch, from, to).nodes;
  std::erase_if(routers, [&](NodeId node) { return !network.is_router(node); });
  const Scenario& scenario = network.scenario();
  // It does not grow to fill the ways that the balancer adds.
  const bool balances = scenario.control.balances;
  if (!routers.empty() && scenario.routing.splits_by_packet && (!balances || scenario.routing.equal_cost))
    return filling_bps(network, epoch, routers.front(), to, {.heeds_rows = !balances});
  double least = 0;
  const auto pass = [&](const Limiter& bucket) {
    if (least == 0 || bucket.rate_bps() < least) least = bucket.rate_bps();
  };
  for (size_t at = 0; at < routers.size(); ++at) {
    if (network.is_satellite(routers[at])) pass(epoch.satellite_limiter(routers[at]));
    if (at > 0) pass(epoch.link_limiter(epoch.slot->find_link(routers[at - 1], routers[at])));
  }
  return least;
}

}  // namespace skein

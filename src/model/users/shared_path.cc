#include "model/users/shared_path.hh"

#include "model/routing/path.hh"

namespace skein {

double narrowest_shared_bps(const Network& network, const Epoch& epoch, NodeId from, NodeId to) {
  std::vector<NodeId> routers = trace_path(network, epoch, from, to).nodes;
  std::erase_if(routers, [&](NodeId node) { return !network.is_router(node); });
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

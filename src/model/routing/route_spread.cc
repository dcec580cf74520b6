#include "model/routing/route_spread.hh"

#include <cmath>

#include "model/routing/course.hh"
#include "model/routing/ground_routes.hh"

namespace skein {
namespace {

// Calls take(port, share) with the chances that Forks::choose() gives. A port may be dead, or no link.
template <typename Take>
void each_port(const Network& network, const RouteTable& routes, NodeId router, uint32_t column,
               const Spreading& how, Take take) {
  const Forks* const forks = routes.forks;
  const auto take_drawn = [&] { take(forks->choose(router, column, [&] { return how.flow.value(); }), 1.0); };
  if (const Forks::Branch* branch =
          forks == nullptr || !how.heeds_rows ? nullptr : forks->find(router, column)) {
    if (how.flow && !(how.flow->takes_likeliest && how.is_many)) return take_drawn();
    for (uint32_t drawn = 0; drawn < UINT32_MAX; drawn = branch++->greatest_draw)
      take(branch->port, (branch->greatest_draw - drawn) / double{UINT32_MAX});
    return;
  }
  const uint32_t ties =
      forks != nullptr && network.scenario().routing.equal_cost ? forks->count_ties(router, column) : 0;
  if (ties == 0) return take(routes.port_anywhere(router, column), 1.0);
  if (how.flow) return take_drawn();
  for (uint32_t port = 0; port < forks->router(index_of(router)).links; ++port) {
    if ((forks->ties(index_of(router), port / 8)[column] >> port % 8 & 1) != 0) take(port, 1.0 / ties);
  }
}

}  // namespace

std::vector<RoutedShare> spread_over_routes(const Network& network, const Slot& slot,
                                            std::map<NodeId, double> starts, NodeId to,
                                            const Spreading& how) {
  std::vector<RoutedShare> shares;
  std::map<NodeId, double> front = std::move(starts);
  const auto pass_on = [&](NodeId router, double amount) {
    each_port(network, slot.routes, router, slot.column_of[index_of(to)], how,
              [&](uint32_t port, double share) {
                if (port > RouteTable::kHere) return;
                const uint32_t link =
                    port == RouteTable::kHere ? kNoSuchLink : slot.first_link[index_of(router)] + port;
                shares.push_back({router, link, amount * share});
                if (link != kNoSuchLink) front[slot.links[link].to] += amount * share;
              });
  };
  for (uint32_t hops = 0; hops < kMaxHops && !front.empty(); ++hops) {
    for (const auto& [router, amount] : std::exchange(front, {})) {
      if (hops > 0 && !network.is_satellite(router) && !is_relayed(network, slot, router, to)) {
        shares.push_back({router, kNoSuchLink, amount});
      } else {
        pass_on(router, amount);
      }
    }
  }
  return shares;
}

double filling_bps(const Network& network, const Epoch& epoch, NodeId first, NodeId to,
                   const Spreading& how) {
  std::map<NodeId, double> satellites;
  std::map<uint32_t, double> links;
  for (const auto& [router, link, share] : spread_over_routes(network, *epoch.slot, {{first, 1}}, to, how)) {
    if (network.is_satellite(router)) satellites[router] += share;
    if (link != kNoSuchLink) links[link] += share;
  }
  double least = INFINITY;
  for (const auto& [satellite, share] : satellites)
    least = std::min(least, epoch.satellite_limiter(satellite).rate_bps() / share);
  for (const auto& [link, share] : links)
    least = std::min(least, epoch.link_limiter(link).rate_bps() / share);
  return std::isinf(least) ? 0 : least;
}

}  // namespace skein

#include "model/routing/no_path.hh"

#include <fmt/format.h>

#include "model/routing/ground_routes.hh"
#include "model/routing/route_overrides.hh"
#include "model/routing/route_reasons.hh"
#include "model/routing/route_walk.hh"

namespace skein {
namespace {

std::string explain_no_satellite(const Network& network, const Epoch& epoch, NodeId node) {
  const bool is_gateway = network.is_router(node);
  const uint32_t number = is_gateway ? index_of(node) - network.satellites() : network.terminal_of(node);
  const Site site =
      is_gateway ? network.gateway_site(number) : network.terminal_site(number, index_of(epoch.id));
  const Reach& reach =
      is_gateway ? network.scenario().gateway.reach : network.terminal_settings(number).reach;

  const auto top = std::ranges::max_element(epoch.positions, {}, [&](const Vec3& position) {
    const NodeId satellite{static_cast<uint32_t>(&position - epoch.positions.data())};
    return std::pair{is_gateway || network.is_tuned_to(number, satellite), Look{site, position}.rank()};
  });
  const NodeId highest{static_cast<uint32_t>(top - epoch.positions.begin())};
  const Look look{site, *top};
  const uint64_t now = index_of(epoch.id);
  std::string_view remark;
  if (Horizon{reach}.admits(look)) {
    remark = epoch.slot->version.calendar->is_severed(highest, node, now, now)
                 ? " but is down"
                 : " but is not in reach for the whole slot";
  }
  return fmt::format("{} has no satellite {}: the highest is {} at {:.1f} deg and {:.0f} km{}",
                     network.name(node),
                     reach.max_range_m ? fmt::format("within {:g} km", *reach.max_range_m / 1000)
                                       : fmt::format("above {:g} deg", reach.min_elevation_deg),
                     network.name(highest), trig::degrees(look.elevation()), look.range_m() / 1000, remark);
}

std::string explain_if_down(const Network& network, const Epoch& epoch, NodeId node) {
  const auto is_down = [&](NodeId a, NodeId b) {
    return epoch.slot->version.calendar->is_down(a, b, index_of(epoch.id), index_of(epoch.id));
  };
  if (is_down(node, kNoNode)) return fmt::format("{} is down", network.name(node));
  if (!network.is_server(node)) return {};
  if (const Pop* const pop = network.pop_of(node)) {
    if (!epoch.endpoints[network.terminal_of(node)].down) return {};
    return fmt::format("every gateway of the PoP {}, or its link to {}, is down", pop->name,
                       network.name(node));
  }
  const NodeId gateway = network.gateway_of_server(node);
  if (network.is_satellite(gateway) && epoch.slot->has_failed[index_of(gateway)] != 0)
    return fmt::format("{} no longer flies", network.name(gateway));
  if (is_down(node, gateway))
    return fmt::format("the link from {} to {} is down", network.name(node), network.name(gateway));
  return explain_if_down(network, epoch, gateway);
}

bool has_links(const Slot& slot, NodeId router) {
  return slot.first_link[index_of(router)] != slot.first_link[index_of(router) + 1];
}

size_t shell_of(const Network& network, NodeId satellite) {
  const std::vector<Shell>& shells = network.constellation().shells();
  return static_cast<size_t>(std::ranges::upper_bound(shells, index_of(satellite), {}, &Shell::first) -
                             shells.begin());
}

std::string explain_no_route(const Network& network, const Slot& slot, NodeId first, NodeId last) {
  const std::string_view relays = network.gateways() == 0            ? "there are no gateways to relay"
                                  : network.scenario().gateway.relay ? "no chain of gateways joins them"
                                                                     : "gateway.relay is false";
  std::string cause = "no links between satellites join them";
  if (network.is_satellite(first) && network.is_satellite(last) &&
      shell_of(network, first) != shell_of(network, last)) {
    cause = "they are in different shells";
  }
  for (const NodeId router : {last, first}) {
    if (!has_links(slot, router))
      cause = fmt::format("{} has no link to another satellite", network.name(router));
  }
  return fmt::format("no route from {} to {}: {} and {}", network.name(first), network.name(last), cause,
                     relays);
}

std::string explain_broken_route(const Network& network, const Slot& slot, const RouteWalk& walk, NodeId to) {
  const NodeId last = walk.routers.back();
  if (walk.end != RouteWalk::End::kLoop) {
    return fmt::format("{} at {}: {}", walk.end == RouteWalk::End::kNoRoute ? "no route" : "dead next hop",
                       network.name(last), why_no_hop(network, slot, last, to));
  }
  std::vector<std::string> names;
  for (auto router = std::ranges::find(walk.routers, last); router != walk.routers.end(); ++router)
    names.push_back(network.name(*router));
  return fmt::format("loop: next hops send it from {}", fmt::join(names, " to "));
}

}  // namespace

std::string explain_no_path(const Network& network, const Epoch& epoch, NodeId from, NodeId to) {
  const Slot& slot = *epoch.slot;
  if (network.meet_on_ground(from, to)) {
    const auto is_down = [&](NodeId server) {
      return slot.version.calendar->is_down(server, index_of(epoch.id), index_of(epoch.id));
    };
    return is_down(from) || is_down(to) ? explain_if_down(network, epoch, is_down(from) ? from : to) : "";
  }
  for (const NodeId end : {from, to}) {
    if (std::string reason = explain_if_down(network, epoch, end); !reason.empty()) return reason;
    if (!network.is_ground_link(end) && router_of(network, slot, end) == kNoNode)
      return explain_no_satellite(network, epoch, end);
  }
  const NodeId first = first_router(network, slot, from, to), last = router_of(network, slot, to);
  const auto lacks_gateway = [&](NodeId node) {
    return fmt::format("no route joins {} to any gateway", network.name(node));
  };
  if (first == kNoNode) return lacks_gateway(to);
  const RouteWalk walk = walk_route(network, slot, first, to);
  if (is_dead_fibre(network, slot, from, first))
    return fmt::format("dead next hop at {}: {}", network.name(from), why_fibre_is_dead(network, first));
  if (walk.end == RouteWalk::End::kArrived && !is_dead_fibre(network, slot, to, walk.routers.back()))
    return slot.lost_links.empty() ? "" : explain_if_down(network, epoch, first);
  if (walk.end != RouteWalk::End::kNoRoute || !walk.links.empty() ||
      !rows_for(network, slot, first, to).empty())
    return explain_broken_route(network, slot, walk, to);
  if (last == kNoNode) return lacks_gateway(from);
  if (std::ranges::count(slot.rules.weights(), LinkWeight::kClosed, &LinkWeight::weight) > 0 &&
      has_links(slot, first) && has_links(slot, last)) {
    return fmt::format("no route from {} to {} over the links that weights leave open", network.name(from),
                       network.name(to));
  }
  for (const NodeId end : {from, to}) {
    if (const Pop* const pop = network.pop_of(end)) {
      return fmt::format("no route joins {} to any gateway of the PoP {}",
                         network.name(end == from ? to : from), pop->name);
    }
  }
  for (const NodeId router : {first, last}) {
    if (!network.is_satellite(router) && !has_links(slot, router))
      return explain_no_satellite(network, epoch, router);
  }
  return explain_no_route(network, slot, first, last);
}

}  // namespace skein

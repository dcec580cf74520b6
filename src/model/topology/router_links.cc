#include "model/topology/router_links.hh"

#include <fmt/format.h>

#include <numeric>
#include <utility>

#include "model/topology/epoch.hh"

namespace skein {
namespace {

uint32_t rounded_km(Vec3 a, Vec3 b) {
  constexpr double kShortestM = kLightSpeed * to_seconds(kMinLinkDelay);
  return static_cast<uint32_t>(std::lround(std::max(std::sqrt(dot(a - b, a - b)), kShortestM) / 1000));
}

}  // namespace

RouterLinks::RouterLinks(const Network& network)
    : network_(network), horizon_(network.scenario().gateway.reach), lasers_(network) {
  uint32_t number = 0;
  for (const Shell& shell : network.constellation().shells())
    shell_of_.insert(shell_of_.end(), shell.count, number++);
}

void RouterLinks::connect(const Sky& sky, uint64_t epoch, const Slot* before, Slot& slot) {
  pairs_.clear();
  for (const LinkPair& pair : lasers_.find(sky, epoch)) pairs_.push_back({pair.a, pair.b});
  add_antennas(sky, epoch, before, slot.rules);

  slot.first_link.assign(network_.routers() + 1, 0);
  for (const Pair& pair : pairs_) {
    ++slot.first_link[pair.a + 1];
    ++slot.first_link[pair.b + 1];
  }
  std::partial_sum(slot.first_link.begin(), slot.first_link.end(), slot.first_link.begin());
  next_link_ = slot.first_link;
  // Room for the most there can be, so that a recycled slot never has to grow.
  const size_t antennas = size_t{network_.gateways()} * network_.scenario().gateway.antennas;
  slot.links.reserve(2 * (lasers_.usual_most() + antennas));
  slot.length_km.reserve(slot.links.capacity());
  slot.links.resize(2 * pairs_.size());
  slot.length_km.resize(slot.links.size());
  for (const Pair& pair : pairs_) {
    const uint32_t km =
        rounded_km(sky.at_start[pair.a], network_.router_position(NodeId{pair.b}, sky.at_start));
    for (const Pair way : {pair, Pair{pair.b, pair.a}}) {
      const NodeId from{way.a}, to{way.b};
      const uint32_t link = next_link_[way.a]++;
      slot.links[link] = {from, to, before ? before->find_link(from, to) : kNoSuchLink};
      slot.length_km[link] = km;
    }
  }
  slot.ended_links.clear();
  for (uint32_t number = 0; before != nullptr && number < before->links.size(); ++number) {
    const Link& link = before->links[number];
    if (slot.find_link(link.from, link.to) == kNoSuchLink)
      slot.ended_links.push_back({link.from, link.to, number});
  }
}

void RouterLinks::add_antennas(const Sky& sky, uint64_t epoch, const Slot* before, const RouteRules& rules) {
  std::optional<AntennaDemand> demand;
  if (sky.loads) demand.emplace(network_, sky, epoch, before);
  const SiteTree& tree = network_.gateway_tree();
  const auto visit = [&](const Patch& patch, std::span<const uint32_t> near) {
    for (const uint32_t gateway : tree.members(patch)) point_antennas(gateway, sky, epoch, near, demand);
  };
  free_ports_.assign(network_.satellites(), RouteTable::kHere);
  for (const Pair& pair : pairs_) {
    --free_ports_[pair.a];
    --free_ports_[pair.b];
  }
  for (uint32_t& ports : free_ports_) ports = std::min(ports, kMostGroundLinks);
  follow_forwarding_state(sky, epoch, rules);
  in_reach_.aim(sky, horizon_);
  for (const uint32_t region : tree.regions()) tree.search(region, sky.up, in_reach_, visit);
}

// Hypatia has judged its stations' range at each step, so its links need not hold for a whole slot.
void RouterLinks::follow_forwarding_state(const Sky& sky, uint64_t epoch, const RouteRules& rules) {
  followed_.assign(network_.gateways(), {});
  const RouteFile* const file = network_.scenario().routing.next_hops.get();
  if (file == nullptr || !file->is_hypatias) return;
  for (const NextHop& row : rules.next_hops()) {
    const auto [low, high] = std::minmax(row.node, row.next);
    if (network_.is_satellite(high) || !network_.is_router(high)) continue;
    const uint32_t satellite = index_of(low), gateway = index_of(high) - network_.satellites();
    const auto has_risen = [&](Vec3 position) {
      return Look{network_.gateway_site(gateway), position}.height_m > 0;
    };
    std::vector<uint32_t>& followed = followed_[gateway];
    if (std::ranges::count(followed, satellite) > 0 ||
        followed.size() == network_.scenario().gateway.antennas || free_ports_[satellite] == 0 ||
        !sky.is_up[satellite] || sky.calendar->is_severed(low, high, epoch, epoch) ||
        !(has_risen(sky.at_start[satellite]) || has_risen(sky.at_end[satellite])))
      continue;
    followed.push_back(satellite);
    --free_ports_[satellite];
    pairs_.push_back({satellite, index_of(high)});
  }
}

// Satellites are in ascending order, so those of a shell come together.
void RouterLinks::mark_leaders() {
  for (auto first = in_view_.begin(); first != in_view_.end();) {
    const auto end = std::find_if(first, in_view_.end(), [&](const AntennaChoice& seen) {
      return shell_of_[seen.satellite] != shell_of_[first->satellite];
    });
    std::ranges::max_element(std::exchange(first, end), end, {}, &AntennaChoice::rank)->leads_shell = true;
  }
}

void RouterLinks::point_antennas(uint32_t gateway, const Sky& sky, uint64_t epoch,
                                 std::span<const uint32_t> near, std::optional<AntennaDemand>& demand) {
  const NodeId node = network_.gateway_node(gateway);
  const Site& site = network_.gateway_site(gateway);
  const Calendar& calendar = *sky.calendar;
  if (calendar.is_down(node, epoch, epoch)) return;

  in_view_.clear();
  for (const uint32_t satellite : near) {
    if (!sky.holds(site, horizon_, satellite) || free_ports_[satellite] == 0 ||
        std::ranges::count(followed_[gateway], satellite) > 0 ||
        calendar.is_down(node, NodeId{satellite}, epoch, epoch)) {
      continue;
    }
    in_view_.push_back({Look{site, sky.at_start[satellite]}.rank(), satellite});
  }
  if (demand) demand->rank(gateway, in_view_);
  mark_leaders();

  const size_t antennas =
      std::min(network_.scenario().gateway.antennas, kMostGroundLinks) - followed_[gateway].size();
  const auto used = std::span{in_view_}.first(std::min(antennas, in_view_.size()));
  std::ranges::partial_sort(in_view_, in_view_.begin() + std::ssize(used), {}, [](const AntennaChoice& seen) {
    return std::tuple{!seen.leads_shell, -seen.rank, seen.satellite};
  });
  if (demand) {
    // Ranks differ within a stretch, and the order of links settles ties between routes.
    std::ranges::sort(used, {}, &AntennaChoice::satellite);
    demand->take(gateway, used);
  }
  for (const AntennaChoice& seen : used) {
    --free_ports_[seen.satellite];
    pairs_.push_back({seen.satellite, index_of(node)});
  }
}

std::optional<std::string> find_crowded_out_gateway(const Network& network, const Slot& slot) {
  if (network.scenario().format < 12 || network.gateways() == 0) return std::nullopt;
  const auto links_of = [&](uint32_t router) {
    return slot.first_link[router + 1] - slot.first_link[router];
  };
  const Horizon horizon{network.scenario().gateway.reach};
  const Calendar& calendar = *slot.version.calendar;
  const uint64_t epoch = network.epoch_at(slot.start);
  for (uint32_t satellite = 0; satellite < network.satellites(); ++satellite) {
    if (links_of(satellite) < RouterLinks::kMostGroundLinks) continue;
    const Vec3 first = network.position(calendar.stretch_start(epoch), NodeId{satellite}),
               last = network.position(calendar.stretch_end(epoch), NodeId{satellite});
    for (uint32_t gateway = 0; gateway < network.gateways(); ++gateway) {
      const NodeId node = network.gateway_node(gateway);
      const Site& site = network.gateway_site(gateway);
      if (links_of(index_of(node)) > 0 || !horizon.admits({site, first}) || !horizon.admits({site, last}) ||
          calendar.is_severed(NodeId{satellite}, node, epoch, epoch))
        continue;
      return fmt::format(
          "gateways: {} has no link at {:g} s, since a satellite takes at most {} gateways and those in its "
          "view are full; spread the gateways out, or lower gateway.antennas",
          network.name(node), to_seconds(slot.start.time_since_epoch()), RouterLinks::kMostGroundLinks);
    }
  }
  return std::nullopt;
}

}  // namespace skein

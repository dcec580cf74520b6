#include "model/handover/capacity_seating.hh"

#include "model/topology/antenna_demand.hh"
#include "model/topology/cells.hh"

namespace skein {

void CapacitySeating::seat_all(const Network& network, const Sky& sky, uint64_t epoch, Slot& slot,
                               std::span<const NodeId> before, std::span<const uint32_t> held,
                               const CanUse& can_use, ThreadPool& pool) {
  const bool starts_stretch = epoch == sky.calendar->stretch_start(epoch);
  if (starts_stretch) slot.unusual_rates = unusual_rates_in(network, *sky.calendar, epoch);
  slot.unplaced = 0;
  CapacitySeating seating{network, sky, epoch, slot};
  for (const Party& party : seating.find_parties(before, held)) seating.seat_party(party, can_use);
  seating.leave_lost_satellites(before, pool);
  const std::vector<uint32_t> badly_placed = seating.keep_places();
  for (uint32_t terminal = network.endpoints(); terminal < network.terminals(); ++terminal) {
    if (seating.is_waiting(terminal)) seating.take_antenna(terminal);
  }
  if (starts_stretch) {
    for (const uint32_t terminal : badly_placed) seating.take_antenna(terminal);
  }
  for (const auto& [horizon, tree] : network.terminal_trees()) seating.seat_the_rest(tree, horizon);
}

CapacitySeating::CapacitySeating(const Network& network, const Sky& sky, uint64_t epoch, Slot& slot)
    : network_(network),
      sky_(sky),
      epoch_(epoch),
      slot_(slot),
      chosen_(slot.satellite_of),
      room_(network, sky, epoch, slot),
      is_settled_(network.terminals()) {
  for (const Link& link : std::span{slot.links}.subspan(slot.first_link[network.satellites()])) {
    antenna_slots_.push_back(slots_in_view(index_of(link.to),
                                           network.gateway_site(index_of(link.from) - network.satellites()),
                                           network.gateway_horizon()));
  }
  const Calendar& calendar = *sky.calendar;
  const bool has_area_down = std::ranges::any_of(
      calendar.areas().all(), [&](NodeId area) { return calendar.is_down(area, kNoNode, epoch, epoch); });
  for (uint32_t terminal = 0; terminal < (has_area_down ? network.terminals() : network.endpoints());
       ++terminal)
    is_settled_[terminal] = calendar.is_down(network.terminal_node(terminal), epoch, epoch);
}

// Those that are held come first, and then those that have not changed satellite.
std::vector<CapacitySeating::Party> CapacitySeating::find_parties(std::span<const NodeId> before,
                                                                  std::span<const uint32_t> held) {
  std::map<std::pair<uint32_t, NodeId>, Party> by_leader;
  const auto join = [&](uint32_t terminal, uint32_t leader) {
    if (!is_settled_[terminal] && chosen_[terminal] != kNoNode) {
      Party& party = by_leader[{leader, chosen_[terminal]}];
      party.members.push_back(terminal);
      party.is_held |= std::ranges::binary_search(held, terminal);
      party.stays |= before[terminal] == chosen_[terminal];
    }
    is_settled_[terminal] = true;
  };
  for (uint32_t cell = 0; cell < network_.scenario().cells.size(); ++cell) {
    const std::vector<uint32_t> members = members_of(network_, cell);
    for (const uint32_t member : members) join(member, members.front());
  }
  for (uint32_t endpoint = 0; endpoint < network_.endpoints(); ++endpoint) join(endpoint, endpoint);
  for (const uint32_t terminal : held) join(terminal, network_.terminals());

  std::vector<Party> parties;
  parties.reserve(by_leader.size());
  for (auto& [leader, party] : by_leader) parties.push_back(std::move(party));
  std::ranges::stable_sort(parties, {}, [](const Party& one) { return std::pair{!one.is_held, !one.stays}; });
  return parties;
}

void CapacitySeating::seat_party(const Party& party, const CanUse& can_use) {
  const uint32_t first = party.members.front();
  RoomAloft::Need need{0, std::ssize(party.members)};
  for (const uint32_t member : party.members) need.bps += room_.need_of(member).bps;
  NodeId best = chosen_[first];
  if (!party.is_held && !room_.fits(index_of(best), need)) {
    best = kNoNode;
    const Site site = network_.terminal_site(first, sky_.calendar->stretch_start(epoch_));
    const Horizon& horizon = network_.terminal_horizon(first);
    double best_worth = -1;
    for (const uint32_t satellite : sky_.up) {
      const auto suits = [&](uint32_t member) { return can_use(member, NodeId{satellite}); };
      if (!sky_.holds(site, horizon, satellite) || !room_.fits(satellite, need)) continue;
      const double worth = slots_in_view(satellite, site, horizon) * room_.spare_share(satellite);
      if (worth <= best_worth || !std::ranges::all_of(party.members, suits)) continue;
      best = NodeId{satellite};
      best_worth = worth;
    }
  }
  if (best == kNoNode) slot_.unplaced += party.members.size();
  for (const uint32_t member : party.members) {
    chosen_[member] = best;
    if (best != kNoNode) room_.seat(member, best, room_.antenna_for(member, best));
  }
}

void CapacitySeating::leave_lost_satellites(std::span<const NodeId> before, ThreadPool& pool) {
  pool.run_ranges(network_.terminals(), [&](size_t first, size_t end) {
    for (auto terminal = static_cast<uint32_t>(first); terminal < end; ++terminal) {
      if (is_settled_[terminal]) continue;
      const NodeId had = before[terminal];
      const bool holds =
          had != kNoNode && sky_.is_up[index_of(had)] &&
          sky_.holds(network_.terminal_site(terminal), network_.terminal_horizon(terminal), index_of(had));
      chosen_[terminal] = holds ? had : kNoNode;
    }
  });
}

std::vector<uint32_t> CapacitySeating::keep_places() {
  std::vector<uint32_t> badly_placed;
  for (uint32_t terminal = network_.endpoints(); terminal < network_.terminals(); ++terminal) {
    NodeId& satellite = chosen_[terminal];
    if (is_settled_[terminal] || satellite == kNoNode) continue;
    if (!room_.fits(index_of(satellite), room_.need_of(terminal))) {
      satellite = kNoNode;
      continue;
    }
    const uint32_t antenna = room_.antenna_for(terminal, satellite);
    if (antenna == kNoSuchLink || room_.spare_share_with(antenna, terminal) < 0)
      badly_placed.push_back(terminal);
    room_.seat(terminal, satellite, antenna);
  }
  return badly_placed;
}

void CapacitySeating::take_antenna(uint32_t terminal) {
  const NodeId gateway = network_.nearest_gateway(terminal);
  if (gateway == kNoNode || !sky_.loads->of_terminal[terminal].needs_gateway()) return;
  const Site site = network_.terminal_site(terminal);
  const Horizon& horizon = network_.terminal_horizon(terminal);
  uint32_t best = kNoSuchLink;
  double best_worth = -1;
  for (uint32_t antenna = slot_.first_link[index_of(gateway)];
       antenna < slot_.first_link[index_of(gateway) + 1]; ++antenna) {
    const uint32_t satellite = index_of(slot_.links[antenna].to);
    const double spare = std::min(room_.spare_share_with(antenna, terminal), room_.spare_share(satellite));
    const double worth = spare * antenna_slots_[antenna - slot_.first_link[network_.satellites()]];
    if (spare < 0 || worth <= best_worth || !room_.fits(satellite, room_.need_of(terminal)) ||
        !sky_.holds(site, horizon, satellite))
      continue;
    best = antenna;
    best_worth = worth;
  }
  if (best == kNoSuchLink) return;
  if (const NodeId old = chosen_[terminal]; old != kNoNode)
    room_.seat(terminal, old, room_.antenna_for(terminal, old), -1);
  room_.seat(terminal, chosen_[terminal] = slot_.links[best].to, best);
}

void CapacitySeating::seat_the_rest(const SiteTree& tree, const Horizon& horizon) {
  // Within this radius, a satellite stays in view for about as long.
  constexpr double kAlikeM = 100e3;
  InReach in_reach;
  in_reach.aim(sky_, horizon);
  std::vector<Option> options;
  const auto waits = [&](uint32_t terminal) { return is_waiting(terminal); };
  const auto visit = [&](const Patch& patch, std::span<const uint32_t> near) {
    options.clear();
    for (const uint32_t satellite : near)
      options.push_back({satellite, slots_in_view(satellite, patch.centre, horizon)});
    for (const uint32_t terminal : tree.members(patch)) {
      if (waits(terminal)) seat_among(terminal, horizon, options);
    }
  };
  const auto narrow = [&](const Patch& patch, std::span<const uint32_t> from, uint32_t* to) -> size_t {
    if (std::ranges::none_of(tree.members(patch), waits)) return 0;
    const size_t count = in_reach(patch, from, to);
    if (patch.radius_m > kAlikeM) return count;
    visit(patch, {to, count});
    return 0;
  };
  for (const uint32_t region : tree.regions()) tree.search(region, sky_.up, narrow, visit);
}

void CapacitySeating::seat_among(uint32_t terminal, const Horizon& horizon, std::span<const Option> options) {
  const Site site = network_.terminal_site(terminal);
  const auto holds = [&](const Option& option) { return sky_.holds(site, horizon, option.satellite); };
  const RoomAloft::Need need = room_.need_of(terminal);
  NodeId& best = chosen_[terminal];
  double best_worth = -1;
  for (const Option& option : options) {
    if (option.slots <= best_worth || !room_.fits(option.satellite, need)) continue;
    const double worth = option.slots * room_.spare_share(option.satellite);
    if (worth <= best_worth || !holds(option)) continue;
    best = NodeId{option.satellite};
    best_worth = worth;
  }
  if (best != kNoNode) return room_.seat(terminal, best, room_.antenna_for(terminal, best));
  slot_.unplaced += std::ranges::any_of(options, holds) ? 1 : 0;
}

}  // namespace skein

#include "model/handover/satellite_selector.hh"

#include "model/handover/capacity_seating.hh"
#include "model/handover/handover_policy.hh"
#include "model/topology/cells.hh"

namespace skein {
namespace {

// A member that had no satellite counts as having had its cell's, so a policy that keeps one keeps that.
void rejoin_cell(std::span<const uint32_t> members, std::span<NodeId> chosen) {
  const auto linked =
      std::ranges::find_if(members, [&](uint32_t member) { return chosen[member] != kNoNode; });
  if (linked == members.end()) return;
  for (const uint32_t member : members) {
    if (chosen[member] == kNoNode) chosen[member] = chosen[*linked];
  }
}

bool has_groups_in_cells(const Scenario& scenario) {
  return std::ranges::any_of(scenario.cells, [](const Cell& cell) { return !cell.groups.empty(); });
}

bool have_same_links(const Slot& a, const Slot& b) {
  return a.first_link == b.first_link && std::ranges::equal(a.links, b.links, {}, &Link::to, &Link::to);
}

std::vector<NodeId> areas_down(const Calendar& calendar, uint64_t epoch) {
  std::vector<NodeId> down;
  std::ranges::copy_if(calendar.areas().all(), std::back_inserter(down),
                       [&](NodeId area) { return calendar.is_down(area, kNoNode, epoch, epoch); });
  return down;
}

}  // namespace

// Which of a precedent's choices still stand, for synthetic terminals with one horizon.
class SatelliteSelector::Recall {
 public:
  Recall(const Network& network, const Sky& sky, const Horizon& horizon, Precedent precedent)
      : network_(network), sky_(sky), horizon_(horizon), precedent_(precedent) {
    const Slot& slot = *precedent.slot;
    for (uint32_t satellite = 0; satellite < network.satellites(); ++satellite) {
      if (sky.is_up[satellite] != slot.is_up[satellite]) changed_.push_back(satellite);
    }
    in_reach_.aim({.at_start = sky.at_start, .at_end = sky.at_end, .up = changed_}, horizon);
    has_cells_ = has_groups_in_cells(network.scenario());
    is_local_ = precedent.before == nullptr && !has_cells_ &&
                areas_down(*slot.version.calendar, network.epoch_at(slot.start)).empty();
  }

  // Gives the terminals whose choices stand their satellites, and calls `review` for the others.
  template <typename Review>
  void apply(const SiteTree& tree, const Patch& patch, std::span<NodeId> chosen, Review review) const {
    std::vector<uint32_t> rivals(changed_.size());
    rivals.resize(in_reach_(patch, changed_, rivals.data()));
    if (rivals.empty() && is_local_) return;
    std::erase_if(rivals, [&](uint32_t satellite) { return !sky_.is_up[satellite]; });
    const Slot* const before = precedent_.before;
    for (const uint32_t terminal : tree.members(patch)) {
      const NodeId had = precedent_.slot->satellite_of[terminal];
      const auto holds = [&](uint32_t rival) {
        return sky_.holds(network_.terminal_site(terminal), horizon_, rival);
      };
      // A cell's members were left with the cell's choice, and not their own.
      if (had != kNoNode && sky_.is_up[index_of(had)] &&
          (before == nullptr || before->satellite_of[terminal] == chosen[terminal]) &&
          !(has_cells_ && network_.terminal_settings(terminal).cell) && std::ranges::none_of(rivals, holds)) {
        chosen[terminal] = had;
      } else {
        review(terminal);
      }
    }
  }

 private:
  const Network& network_;
  const Sky& sky_;
  const Horizon& horizon_;
  Precedent precedent_;
  std::vector<uint32_t> changed_;  // The satellites that have gone down or come back.
  InReach in_reach_;               // Of those.
  bool has_cells_ = false;
  bool is_local_ = false;  // Nothing differs out of their reach.
};

SatelliteSelector::SatelliteSelector(const Network& network, ThreadPool& pool, std::vector<uint32_t> choosers)
    : network_(network), pool_(pool), choosers_(std::move(choosers)) {}

// A terminal that is down chooses like the rest, and only then loses its satellite. So its cell goes where it
// would have gone, and no other member moves as it leaves or returns.
void SatelliteSelector::choose(const Sky& sky, uint64_t epoch, Slot& slot, Precedent precedent) {
  const std::span<NodeId> chosen = slot.satellite_of;
  const std::vector<NodeId> before{chosen.begin(), chosen.begin() + network_.endpoints()};
  slot.terminals_reviewed = 0;
  const bool goes_by_capacity = sky.loads != nullptr;
  if (goes_by_capacity) before_ = slot.satellite_of;
  const auto cells = static_cast<uint32_t>(network_.scenario().cells.size());
  for (uint32_t cell = 0; cell < cells; ++cell) {
    std::vector<uint32_t> members = members_of(network_, cell);
    leave_out_strays(network_, sky.calendar->stretch_start(epoch), members);
    rejoin_cell(members, chosen);
  }
  choose_for_endpoints(sky, epoch, chosen);
  if (precedent.slot != nullptr &&
      precedent.slot->version.calendar->orders_at(network_.epoch_at(precedent.slot->start)).terminals !=
          sky.calendar->orders_at(epoch).terminals)
    precedent = {};
  if (precedent.before != nullptr && HandoverPolicy::needs_links(network_.scenario()) &&
      !have_same_links(slot, *precedent.slot))
    precedent = {};
  if (!goes_by_capacity || has_groups_in_cells(network_.scenario())) {
    for (const auto& [horizon, tree] : network_.terminal_trees())
      slot.terminals_reviewed +=
          choose_for_tree(tree, horizon, sky, epoch, chosen, goes_by_capacity ? Precedent{} : precedent);
  }
  std::vector<uint32_t> held = obey_orders(sky, epoch, chosen);
  for (const uint32_t endpoint : force_handovers(sky, epoch, chosen, slot.forced))
    held.insert(std::ranges::lower_bound(held, endpoint), endpoint);
  for (uint32_t cell = 0; cell < cells; ++cell)
    gather_cell(members_of(network_, cell), sky, epoch, chosen, held);
  if (choosers_.empty()) own_choices_.choose(sky, epoch, before, held, slot);
  if (goes_by_capacity) {
    const auto usable = [&](uint32_t terminal, NodeId satellite) {
      return own_choices_.could_have(terminal, satellite, sky, epoch, slot);
    };
    CapacitySeating::seat_all(network_, sky, epoch, slot, before_, held, usable, pool_);
  }
  take_down(sky, epoch, slot);
}

// The members take the first of their own choices that all can use. Failing that the first member chooses
// among those that all can use, if there are any. An event's choice comes before the others. A member that
// cannot use it, or that an event holds, keeps its own.
void SatelliteSelector::gather_cell(std::vector<uint32_t> members, const Sky& sky, uint64_t epoch,
                                    std::span<NodeId> chosen, std::span<const uint32_t> held) const {
  const uint64_t start = sky.calendar->stretch_start(epoch);
  leave_out_strays(network_, start, members);
  std::erase_if(members, [&](uint32_t member) { return chosen[member] == kNoNode; });
  if (members.empty()) return;
  const auto is_held = [&](uint32_t member) { return std::ranges::binary_search(held, member); };
  const auto suits_all = [&](uint32_t satellite) {
    return std::ranges::all_of(
        members, [&](uint32_t member) { return can_use(member, NodeId{satellite}, sky, epoch); });
  };
  auto leader = std::ranges::find_if(members, is_held);
  if (leader == members.end())
    leader =
        std::ranges::find_if(members, suits_all, [&](uint32_t member) { return index_of(chosen[member]); });
  const uint32_t first = members.front();
  NodeId satellite = chosen[leader == members.end() ? first : *leader];
  std::vector<uint32_t> common;
  if (leader == members.end()) std::ranges::copy_if(sky.up, std::back_inserter(common), suits_all);
  if (!common.empty()) {
    const HandoverPolicy policy{network_, sky, network_.terminal_horizon(first), epoch};
    satellite = policy.pick(first, network_.terminal_site(first, start), common);
  }
  for (const uint32_t member : members) {
    if (!is_held(member) && can_use(member, satellite, sky, epoch)) chosen[member] = satellite;
  }
}

// Only an area can take a synthetic terminal down.
void SatelliteSelector::take_down(const Sky& sky, uint64_t epoch, Slot& slot) const {
  const std::span<NodeId> chosen = slot.satellite_of;
  for (uint32_t endpoint = 0; endpoint < network_.endpoints(); ++endpoint) {
    const NodeId choice = chosen[endpoint];
    const bool is_down = sky.calendar->is_down(network_.terminal_node(endpoint), epoch, epoch);
    if (is_down) chosen[endpoint] = kNoNode;
    if (!is_down || !routes_to_down_endpoints(network_.scenario())) {
      slot.routed_to[endpoint] = chosen[endpoint];
    } else if (slot.is_planned) {  // It chooses afresh in each slot, but news of a change must alter no
                                   // route.
      slot.routed_to[endpoint] = choice;
    }
  }
  const std::vector<NodeId> down = areas_down(*sky.calendar, epoch);
  if (down.empty()) return;
  const auto is_down = [&](NodeId area) { return std::ranges::binary_search(down, area); };
  for (uint32_t terminal = network_.endpoints(); terminal < network_.terminals(); ++terminal) {
    if (std::ranges::any_of(sky.calendar->areas().around(network_.terminal_node(terminal)), is_down))
      chosen[terminal] = kNoNode;
  }
}

// Each endpoint has its own horizon and events, so the search only finds what is above the lowest of them.
void SatelliteSelector::choose_for_endpoints(const Sky& sky, uint64_t epoch, std::span<NodeId> chosen) {
  const SiteTree& tree = network_.endpoint_tree();
  std::vector<NodeId> before(network_.endpoints(), kNoNode);
  std::ranges::swap_ranges(before, chosen);
  std::vector<uint32_t> usable;
  const auto choose_among = [&](uint32_t endpoint, std::span<const uint32_t> candidates) {
    const auto allowed = [&](uint32_t satellite) { return can_use(endpoint, NodeId{satellite}, sky, epoch); };
    const HandoverPolicy policy{network_, sky, network_.terminal_horizon(endpoint), epoch};
    const Site site = network_.terminal_site(endpoint, sky.calendar->stretch_start(epoch));
    if (policy.keeps(site, before[endpoint]) && allowed(index_of(before[endpoint]))) return before[endpoint];
    usable.clear();
    const Horizon& horizon = network_.terminal_horizon(endpoint);
    for (const uint32_t satellite : candidates) {
      if (sky.holds(site, horizon, satellite) && allowed(satellite)) usable.push_back(satellite);
    }
    return policy.pick(endpoint, site, usable);
  };
  for (const uint32_t endpoint : choosers_) chosen[endpoint] = choose_among(endpoint, sky.up);
  if (!choosers_.empty()) return;
  // The tree has a moving endpoint where it started, so it cannot tell what is near it.
  for (uint32_t endpoint = 0; endpoint < network_.endpoints(); ++endpoint) {
    if (network_.moves(endpoint)) chosen[endpoint] = choose_among(endpoint, sky.up);
  }
  const auto visit = [&](const Patch& patch, std::span<const uint32_t> near) {
    for (const uint32_t endpoint : tree.members(patch)) {
      if (!network_.moves(endpoint)) chosen[endpoint] = choose_among(endpoint, near);
    }
  };
  Reach widest{90};
  for (const Endpoint& endpoint : network_.scenario().endpoints) {
    if (!endpoint.gateway)
      widest.min_elevation_deg =
          std::min(widest.min_elevation_deg, endpoint.settings.reach.min_elevation_deg);
  }
  in_reach_.aim(sky, Horizon{widest});
  for (const uint32_t region : tree.regions()) tree.search(region, sky.up, in_reach_, visit);
}

std::vector<uint32_t> SatelliteSelector::obey_orders(const Sky& sky, uint64_t epoch,
                                                     std::span<NodeId> chosen) const {
  std::vector<uint32_t> held;
  if (!sky.calendar->orders_at(epoch).terminals) return held;
  for (const auto& [terminal, satellite] : *sky.calendar->orders_at(epoch).terminals) {
    if (can_use(terminal, satellite, sky, epoch)) chosen[held.emplace_back(terminal)] = satellite;
  }
  return held;
}

// An event lasts until it ends or its satellite sets. A `down`, or a later one that is to end sooner, only
// interrupts it.
std::vector<uint32_t> SatelliteSelector::force_handovers(const Sky& sky, uint64_t epoch,
                                                         std::span<NodeId> chosen,
                                                         std::vector<PlannedEvent>& forced) const {
  const Calendar& calendar = *sky.calendar;
  for (const PlannedEvent* const event : calendar.events_at(epoch)) {
    const PlannedEvent& planned = *event;
    if (planned.first_epoch != epoch || planned.handover_to == kNoNode ||
        calendar.is_severed(planned.node, planned.handover_to, epoch, epoch))
      continue;
    std::erase_if(forced, [&](const PlannedEvent& older) {
      return older.node == planned.node && older.end_epoch <= planned.end_epoch;
    });
    forced.push_back(planned);
  }
  std::erase_if(forced, [&](const PlannedEvent& planned) {
    return !planned.covers(epoch) || !stays_in_reach(network_, calendar, planned, planned.handover_to, epoch);
  });
  std::vector<uint32_t> held;
  for (const PlannedEvent& planned : forced) {
    if (!sky.is_up[index_of(planned.handover_to)] ||
        calendar.is_down(planned.node, planned.handover_to, epoch, epoch))
      continue;
    chosen[held.emplace_back(network_.terminal_of(planned.node))] = planned.handover_to;
  }
  return held;
}

size_t SatelliteSelector::choose_for_tree(const SiteTree& tree, const Horizon& horizon, const Sky& sky,
                                          uint64_t epoch, std::span<NodeId> chosen, Precedent precedent) {
  const HandoverPolicy policy{network_, sky, horizon, epoch};
  std::optional<Recall> recall;
  if (precedent.slot != nullptr) recall.emplace(network_, sky, horizon, precedent);
  const auto is_free = [&](uint32_t terminal) { return chosen[terminal] == kNoNode; };
  const auto narrow = [&](const Patch& patch, std::span<const uint32_t> from, uint32_t* to) -> size_t {
    if (std::ranges::none_of(tree.members(patch), is_free)) return 0;
    return policy.prune(patch, {to, in_reach_(patch, from, to)});
  };
  const auto visit = [&](const Patch& patch, std::span<const uint32_t> near) {
    for (const uint32_t terminal : tree.members(patch)) {
      if (is_free(terminal)) chosen[terminal] = policy.pick(terminal, network_.terminal_site(terminal), near);
    }
  };
  in_reach_.aim(sky, horizon);
  std::atomic<size_t> reviewed{0};
  pool_.run(tree.regions().size(), [&](size_t task, unsigned) {
    const uint32_t region = tree.regions()[task];
    size_t count = 0;
    const auto review = [&](uint32_t terminal) {
      ++count;
      if (!policy.keeps(network_.terminal_site(terminal), chosen[terminal])) chosen[terminal] = kNoNode;
    };
    if (recall) {
      recall->apply(tree, tree.patch(region), chosen, review);
    } else {
      std::ranges::for_each(tree.members(tree.patch(region)), review);
    }
    if (count == 0) return;
    reviewed += count;
    tree.search(region, sky.up, narrow, visit);
  });
  return reviewed;
}

}  // namespace skein

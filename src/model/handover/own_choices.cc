#include "model/handover/own_choices.hh"

#include "model/handover/handover_policy.hh"

namespace skein {

OwnChoices::OwnChoices(const Network& network) : network_(network) {
  for (uint32_t dish = 0; dish < network.endpoints(); ++dish) {
    const Endpoint& endpoint = network.scenario().endpoints[dish];
    if (!endpoint.settings.phase && endpoint.dish.avoids.empty()) continue;
    dishes_.push_back(dish);
    skies_.try_emplace(&network.grid_of(dish));
  }
}

void OwnChoices::choose(const Sky& sky, uint64_t epoch, std::span<const NodeId> before,
                        std::span<const uint32_t> held, Slot& slot) {
  for (auto& [grid, own] : skies_) survey(*grid, sky, epoch, slot, own);
  std::vector<uint32_t> choosing;
  for (const uint32_t dish : dishes_) {
    if (std::ranges::count(held, dish) > 0) continue;
    const Calendar& grid = network_.grid_of(dish);
    const Sky& own = skies_.at(&grid).sky;
    const bool is_due = epoch == grid.stretch_start(epoch) &&
                        !HandoverPolicy{network_, own, network_.terminal_horizon(dish), epoch, &grid}.keeps(
                            network_.terminal_site(dish, epoch), before[dish]);
    const bool stays = !is_due && can_use_satellite(network_, dish, before[dish], own, epoch);
    slot.satellite_of[dish] = stays ? before[dish] : kNoNode;
    // One that has had to share looks again, even under a policy that keeps its satellite.
    const auto shares = [&](uint32_t other) {
      return other < dish && slot.satellite_of[other] == before[dish];
    };
    if (!stays || (epoch == grid.stretch_start(epoch) &&
                   std::ranges::any_of(network_.scenario().endpoints[dish].dish.avoids, shares)))
      choosing.push_back(dish);
  }
  for (const uint32_t dish : choosing) {
    const Calendar& grid = network_.grid_of(dish);
    const Sky& own = skies_.at(&grid).sky;
    std::vector<uint32_t> usable, free;
    for (const uint32_t satellite : own.up) {
      if (!can_use_satellite(network_, dish, NodeId{satellite}, own, epoch)) continue;
      usable.push_back(satellite);
      if (!is_avoided(dish, NodeId{satellite}, slot, epoch)) free.push_back(satellite);
    }
    slot.satellite_of[dish] =
        HandoverPolicy{network_, own, network_.terminal_horizon(dish), epoch, &grid}.pick(
            dish, network_.terminal_site(dish, grid.stretch_start(epoch)), free.empty() ? usable : free);
  }
}

bool OwnChoices::could_have(uint32_t terminal, NodeId satellite, const Sky& usual, uint64_t epoch,
                            const Slot& slot) const {
  if (!std::ranges::binary_search(dishes_, terminal))
    return can_use_satellite(network_, terminal, satellite, usual, epoch);
  return can_use_satellite(network_, terminal, satellite, skies_.at(&network_.grid_of(terminal)).sky,
                           epoch) &&
         !is_avoided(terminal, satellite, slot, epoch);
}

void OwnChoices::survey(const Calendar& grid, const Sky& usual, uint64_t epoch, const Slot& slot,
                        OwnSky& own) const {
  if (const uint64_t start = grid.stretch_start(epoch); std::exchange(own.start, start) != start) {
    network_.positions(start, own.at_start);
    network_.positions(grid.stretch_end(epoch), own.at_end);
  }
  Sky& sky = own.sky = usual;
  sky.at_start = own.at_start;
  sky.at_end = own.at_end;
  std::erase_if(sky.up, [&](uint32_t satellite) {
    sky.is_up[satellite] = is_flying(sky.at_start[satellite]) && is_flying(sky.at_end[satellite]);
    return !sky.is_up[satellite];
  });
  HandoverPolicy::survey(network_, epoch, sky);
  HandoverPolicy::survey_links(network_, slot, sky);
}

bool OwnChoices::is_avoided(uint32_t dish, NodeId satellite, const Slot& slot, uint64_t epoch) const {
  return std::ranges::any_of(network_.scenario().endpoints[dish].dish.avoids, [&](uint32_t other) {
    return slot.satellite_of[other] == satellite &&
           !slot.version.calendar->is_down(network_.terminal_node(other), epoch, epoch);
  });
}

bool can_use_satellite(const Network& network, uint32_t terminal, NodeId satellite, const Sky& sky,
                       uint64_t epoch) {
  const NodeId node = network.terminal_node(terminal);
  const Calendar& grid = network.grid_of(terminal);
  const auto holds_from = [&](uint64_t when) {
    return sky.holds(network.terminal_site(terminal, when), network.terminal_horizon(terminal),
                     index_of(satellite));
  };
  return satellite != kNoNode && network.is_tuned_to(terminal, satellite) && sky.is_up[index_of(satellite)] &&
         holds_from(grid.stretch_start(epoch)) &&
         (!network.moves(terminal) || holds_from(grid.stretch_end(epoch))) &&
         !sky.calendar->is_down(node, satellite, epoch, epoch);
}

}  // namespace skein

#include "model/scenario/without_terminals.hh"

namespace skein {
namespace {

// No less than all that cells' members send and receive.
double most_load_in_cells_bps(const Scenario& scenario) {
  const auto is_in_cell = [&](uint32_t group) {
    return scenario.terminal_groups[group].settings.cell.has_value();
  };
  double bps = 0;
  for (const Traffic& traffic : scenario.traffic) {
    for (const std::vector<uint32_t>* groups : {&traffic.from, &traffic.to})
      bps += !traffic.users && std::ranges::any_of(*groups, is_in_cell) ? traffic.rate_bps : 0;
  }
  return bps;
}

bool one_satellite_holds_endpoints_and_cells(const Scenario& scenario) {
  size_t terminals = scenario.endpoints.size();
  for (const TerminalGroup& group : scenario.terminal_groups)
    terminals += group.settings.cell ? group.count : 0;
  const auto may_slow_a_satellite = [&](const Event& event) {
    return event.names.size() == 1 && (event.rate_bps || event.share) &&
           std::ranges::count(scenario.endpoints, event.names.front(), &Endpoint::name) == 0;
  };
  const double bps = most_load_in_cells_bps(scenario);
  return terminals <= scenario.handover.max_terminals && bps < scenario.satellite.rate_bps &&
         (bps == 0 || std::ranges::none_of(scenario.events, may_slow_a_satellite));
}

}  // namespace

// Under `capacity`, endpoints and cells choose as under `longest`, and get their places before any other
// terminal.
Scenario for_endpoints_satellites(Scenario scenario) {
  using enum HandoverSettings::Policy;
  if (scenario.handover.policy != kCapacity) return without_terminals(std::move(scenario));
  const bool has_room = one_satellite_holds_endpoints_and_cells(scenario);
  if (!has_room && most_load_in_cells_bps(scenario) > 0) return scenario;
  scenario.handover.policy = kLongest;
  scenario = without_terminals(std::move(scenario));
  if (!has_room) scenario.handover.policy = kCapacity;
  return scenario;
}

}  // namespace skein

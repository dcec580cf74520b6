#include "model/link/order_times.hh"

#include "model/link/link_end.hh"
#include "model/scenario/limits.hh"
#include "model/timeline/timeline.hh"

namespace skein {
namespace {

// A cell times nothing ahead.
bool times_ahead_by_handovers(const Network& network, uint32_t terminal) {
  return terminal >= network.endpoints() && !network.scenario().traffic.empty() &&
         !network.terminal_settings(terminal).cell && handovers_alter_queue(network, terminal);
}

bool any_times_ahead_by_handovers(const Network& network) {
  const std::vector<TerminalGroup>& groups = network.scenario().terminal_groups;
  for (uint32_t group = 0; group < groups.size(); ++group) {
    if (groups[group].count > 0 && times_ahead_by_handovers(network, network.first_terminal_of_group(group)))
      return true;
  }
  return false;
}

}  // namespace

// Offline the packets wait for an answer where it becomes known. By then they must have finished its view's
// period, and the later that is, the longer they and the controller work side by side.
Nanos lead_of_orders(const Network& network) {
  const Scenario& scenario = network.scenario();
  if (scenario.control.command.empty()) return Nanos{0};
  Nanos wanted = any_times_ahead_by_handovers(network) ? kChangeReach : Nanos{0};
  if (!std::ranges::all_of(scenario.endpoints, &Endpoint::is_server))
    wanted = std::max(wanted, scenario.notices.lead + scenario.notices.jitter);
  const Nanos epoch = scenario.time.epoch, most = std::max(scenario.control.lag - 2 * kSettleAhead, Nanos{0});
  return std::min(wanted + epoch - Nanos{1}, most) / epoch * epoch;
}

// Under `capacity`, any terminal may take another's place.
SkyOrders take_orders_that_wait(const Network& network, SkyOrders& orders) {
  const bool all_wait = network.scenario().handover.policy == HandoverSettings::Policy::kCapacity &&
                        any_times_ahead_by_handovers(network);
  SkyOrders waiting;
  for (const SkyOrders::Terminal& row : std::exchange(orders.terminals, {}))
    (all_wait || times_ahead_by_handovers(network, row.terminal) ? waiting : orders).terminals.push_back(row);
  return waiting;
}

}  // namespace skein

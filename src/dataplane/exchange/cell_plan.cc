#include "dataplane/exchange/cell_plan.hh"

#include <algorithm>

#include "dataplane/scheduler/window.hh"
#include "model/link/least_delay.hh"

namespace skein {

Nanos least_cell_delay(const Network& network) {
  constexpr Nanos kLongest = std::chrono::milliseconds{10};
  const Scenario& scenario = network.scenario();
  Nanos access_delay = kLongest;
  double altitude_m = 0;
  for (const Cell& cell : scenario.cells) {
    for (const uint32_t endpoint : cell.endpoints) {
      access_delay = std::min(access_delay, scenario.endpoints[endpoint].settings.access_delay);
      for (const Waypoint& point : scenario.endpoints[endpoint].track)
        altitude_m = std::max(altitude_m, point.altitude_m);
    }
    for (const uint32_t group : cell.groups)
      access_delay = std::min(access_delay, scenario.terminal_groups[group].settings.access_delay);
  }
  const Nanos least = least_ground_delay(network, kLongest, altitude_m) + access_delay;
  return std::clamp(least / kWindow * kWindow, 2 * kWindow, kLongest);
}

Nanos least_user_delay(const Network& network) {
  const Scenario& scenario = network.scenario();
  Nanos least = least_ground_delay(network, scenario.time.epoch - kWindow) / kWindow * kWindow +
                least_access_delay(scenario);
  for (const Traffic& traffic : scenario.traffic) {
    if (traffic.users) least = std::min(least, traffic.users->ground_delay);
  }
  return least / kWindow * kWindow;
}

CellPlan::CellPlan(const Network& network, const Placement& placement, unsigned workers,
                   const Connections& connections)
    : hosts_(placement.hosts) {
  std::vector<unsigned> kept(hosts_);
  // One with no satellites may have been found slow.
  HostSet with_satellites = placement.host_of_satellite.empty() ? first_hosts(hosts_) : 0;
  for (const HostId host : placement.host_of_satellite) with_satellites |= only(host);
  const std::vector<HostId> working = hosts_in(with_satellites);
  for (const Cell& cell : network.scenario().cells) {
    const HostId host = cell.endpoints.empty() ? working[homes_.size() % working.size()]
                                               : placement.host_of_endpoint[cell.endpoints.front()];
    homes_.push_back({host, kept[index_of(host)]++ % workers});
    for (const uint32_t endpoint : cell.endpoints) is_split_ |= placement.host_of_endpoint[endpoint] != host;
  }
  // Each host gets users in proportion to its satellites. Steps of the golden ratio spread neighbours evenly.
  std::vector<HostId> hosts = placement.host_of_satellite;
  std::ranges::sort(hosts);
  for (uint64_t place = 0; homes_.size() < connections.keepers(); place += kGoldenStep) {
    const HostId host = hosts[(place >> 32) * hosts.size() >> 32];
    homes_.push_back({host, kept[index_of(host)]++ % workers});
  }
  if (!connections.empty()) user_delay_ = least_user_delay(network);
  if (network.scenario().cells.empty()) return;

  least_delay_ = least_cell_delay(network);
  down_lag_ = least_delay_ / kWindow / 2 * kWindow;
  up_lag_ = down_lag_;
  // Endpoints that are on their keepers' hosts need little, which leaves the rest for the way between hosts.
  constexpr Nanos kWithinAHost = 4 * kWindow, kBetweenHosts = 10 * kWindow;
  if (hosts_ == 1 || is_split_) return;
  down_lag_ = std::max(down_lag_, std::min(least_delay_ - kWithinAHost, kBetweenHosts));
  up_lag_ = std::min(down_lag_, least_delay_ - down_lag_);
}

HostId CellPlan::host_of(uint32_t cell, HostSet down) const {
  HostId host = homes_[cell].host;
  for (unsigned tried = 0; tried < hosts_ && contains(down, host); ++tried)
    host = static_cast<HostId>((index_of(host) + 1) % hosts_);
  return host;
}

}  // namespace skein

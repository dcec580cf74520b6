#include "cluster/capacity/real_load.hh"

#include <algorithm>
#include <numeric>

namespace skein {
namespace {

// For each packet, on a Zen 5 guest: see journal/a-flow-and-its-neighbours.md. The second is iperf3's time,
// with both network stacks. The third is the sum of both where endpoints cannot be steered.
constexpr double kForwardingS = 13e-6, kApplicationS = 10e-6, kUndividedS = 30e-6;
constexpr double kAcknowledgementsPerSegment = 0.4;
// More cores have not kept a host on time past about this many: see the same page.
constexpr double kMostPacketsPerS = 250e3;
constexpr double kMostBusy = most_busy(1);

// As plan_threads() divides a host whose links could fill it.
double most_packets_per_s(const HostRoom& room, const HostNeeds& needs) {
  const bool is_divided = room.is_pinned ? room.other_cores > 0 && room.cores > needs.plan.builders
                                         : room.hosts_on_machine == 1 && room.cores >= kCoresWorthDividing;
  if (!is_divided || !room.may_steer) return (kMostBusy * room.cores - needs.work_cores) / kUndividedS;
  const unsigned threads =
      room.is_pinned ? room.cores - needs.plan.builders : std::max(room.cores / 2, needs.plan.threads());
  const unsigned others = room.is_pinned ? room.other_cores : room.cores - std::min(threads, room.cores);
  return std::min((kMostBusy * threads - needs.work_cores) / kForwardingS,
                  kMostBusy * others / kApplicationS);
}

}  // namespace

std::optional<RealLoad> estimate_real_load(const Scenario& scenario, const Placement& placement,
                                           std::span<const HostRoom> rooms,
                                           std::span<const HostNeeds> needs) {
  RealLoad load;
  for (const Endpoint& endpoint : scenario.endpoints) {
    if (endpoint.is_server() || endpoint.satellite || endpoint.link.is_ground) continue;
    const TerminalSettings& link = endpoint.settings;
    const double bps = std::midpoint<double>(link.down.rate_bps, link.top_rate_bps(Direction::kDown));
    ++load.downloads;
    load.packets_per_s += (1 + kAcknowledgementsPerSegment) * bps / (8.0 * endpoint.stack.mtu);
  }
  if (load.packets_per_s == 0 || rooms.front().offline) return std::nullopt;
  load.forwarding_cores = kForwardingS * load.packets_per_s / kMostBusy;
  load.application_cores = kApplicationS * load.packets_per_s / kMostBusy;
  double most = 0;
  for (size_t host = 0; host < rooms.size(); ++host) {
    if (std::ranges::count(placement.host_of_endpoint, static_cast<HostId>(host)) > 0)
      most += std::clamp(most_packets_per_s(rooms[host], needs[host]), 0.0, kMostPacketsPerS);
  }
  constexpr double kMostCounted = 1e9;
  load.most_downloads =
      static_cast<unsigned>(std::min(load.downloads * most / load.packets_per_s, kMostCounted));
  return load;
}

}  // namespace skein

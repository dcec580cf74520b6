#include "model/placement/placement.hh"

#include <algorithm>
#include <numeric>

#include "base/cgroup.hh"
#include "model/placement/endpoint_placement.hh"

namespace skein {
namespace {

// Hot spots move along a plane much faster than across planes, so a host takes whole planes, and only links
// between planes are cut.
PlaneCutter cutter_for(const Network& network, const Demand& demand, std::span<const double> speeds,
                       bool offline) {
  constexpr unsigned kMostThreads = 8;
  const PlaneSurvey survey =
      survey_planes(network, demand, static_cast<unsigned>(speeds.size()), slots_to_survey(network, demand),
                    std::min(usable_cores(), kMostThreads));
  // Offline, a host never has time to spare.
  const double easy_packets_per_s = offline ? 0 : kPacketsPerWorker * std::ranges::max(speeds);
  return {survey, speeds, demand.flows().empty() ? 1 : easy_packets_per_s / demand.packets_per_s()};
}

}  // namespace

Placement place(const Network& network, const Demand& demand, std::span<const std::string> host_names,
                std::span<const HostPower> powers, bool offline) {
  Placement placement{.hosts = static_cast<unsigned>(host_names.size())};
  placement.host_of_endpoint = place_endpoints(network.scenario(), host_names);
  const std::vector<double> speeds =
      powers.empty() ? std::vector<double>(placement.hosts, 1) : host_speeds(powers);
  if (placement.hosts > 1) placement.cutter = cutter_for(network, demand, speeds, offline);
  placement.host_of_satellite =
      placement.cutter ? placement.cutter->cut() : std::vector<HostId>(network.satellites());
  const double total = std::accumulate(speeds.begin(), speeds.end(), 0.0);
  for (const double speed : speeds) placement.shares.push_back(speed / total);
  return placement;
}

}  // namespace skein

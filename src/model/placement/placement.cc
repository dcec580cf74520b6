#include "model/placement/placement.hh"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/cgroup.hh"
#include "base/errors.hh"
#include "model/placement/cut_choice.hh"
#include "model/placement/endpoint_placement.hh"
#include "model/placement/front_placement.hh"
#include "model/placement/recutter.hh"
#include "model/scenario/limits.hh"

namespace skein {
namespace {

// The trips are what hosts with almost no load take offline to gain one lookahead.
Strain strain_of(const Network& network, const Demand& demand, std::span<const HostPower> powers,
                 double workers) {
  constexpr Nanos kOnOneMachine = std::chrono::microseconds{600},
                  kBetweenMachines = std::chrono::microseconds{1500};
  return {demand.packets_per_s() / (2 * kPacketsPerWorker * workers),
          std::ranges::any_of(powers, &HostPower::has_network) ? kBetweenMachines : kOnOneMachine,
          network.scenario().background.slack};
}

void follow_cuts(const Network& network, Placement& placement) {
  const std::vector<TimedCut>& cuts = network.scenario().background.cuts;
  if (const unsigned needed = hosts_for(cuts); needed > placement.hosts) {
    throw InputError(
        fmt::format("background.cuts needs {0} hosts, and this run has {1}; use --hosts {0}, or "
                    "remove the cuts for a slightly different answer",
                    needed, placement.hosts));
  }
  for (const TimedCut& cut : cuts) {
    const uint64_t epoch = cut.at == RunTime{} ? 0 : network.epoch_at(cut.at - Nanos{1}) + 1;
    (epoch == 0 ? placement.host_of_satellite : placement.moves[epoch]) = cut.host_of;
  }
}

}  // namespace

Placement place(const Network& network, const Demand& demand, std::span<const std::string> host_names,
                std::span<const HostPower> powers, bool is_cut_again, bool uses_every_host) {
  Placement placement{.hosts = static_cast<unsigned>(host_names.size())};
  HostSet slow = 0;
  std::vector<HostId> working;
  std::vector<HostPower> working_powers;
  for (const HostId host : hosts_in(first_hosts(placement.hosts))) {
    const HostPower power = powers.empty() ? HostPower{} : powers[index_of(host)];
    if (power.is_slow) slow |= only(host);
    if (power.rests) continue;
    working.push_back(host);
    working_powers.push_back(power);
  }
  if (working.empty()) throw InputError("no host of the run may have satellites");
  placement.front = place_front(network.scenario(), host_names, powers);
  placement.host_of_endpoint = place_endpoints(network.scenario(), host_names, slow);
  if (placement.front) std::ranges::fill(placement.host_of_endpoint, *placement.front);
  const std::vector<double> working_speeds = host_speeds(working_powers);
  const double total = std::accumulate(working_speeds.begin(), working_speeds.end(), 0.0);
  std::vector<double> speeds(placement.hosts);
  for (size_t at = 0; at < working.size(); ++at) speeds[index_of(working[at])] = working_speeds[at];
  for (const double speed : speeds)
    placement.shares.push_back(speed > 0 ? speed / total : 1.0 / placement.hosts);
  placement.host_of_satellite.resize(network.satellites());
  follow_cuts(network, placement);
  if (placement.hosts == 1 || network.satellites() == 0) return placement;
  if (const uint32_t antennas = network.gateways() * network.scenario().gateway.antennas;
      antennas > kMaxAntennasOnHosts) {
    throw InputError(fmt::format(
        "the gateways have {} antennas in all, and the limit on several hosts is {}; lower gateway.antennas",
        antennas, kMaxAntennasOnHosts));
  }
  if (!network.scenario().background.cuts.empty()) return placement;

  constexpr unsigned kMostThreads = 8;
  placement.speeds = speeds;
  placement.surveyed = slots_to_survey(network, demand, RunTime{},
                                       is_cut_again && !is_light(demand) ? kBetweenCuts : Nanos::max());
  const PlaneSurvey survey = survey_planes(network, demand, placement.hosts, placement.surveyed,
                                           std::min(usable_cores(), kMostThreads));
  Strain strain = strain_of(network, demand, powers, total);
  strain.uses_every_host = uses_every_host;
  ChosenCut cut = choose_cut(survey, working_speeds, strain);
  for (HostId& host : cut.host_of) host = working[index_of(host)];
  std::vector<double> work = cut.for_moves.loads(cut.host_of, speeds);
  for (size_t host = 0; host < work.size(); ++host) work[host] *= speeds[host];
  const double all_work = std::accumulate(work.begin(), work.end(), 0.0);
  for (size_t host = 0; host < work.size(); ++host)
    placement.shares[host] = std::max(placement.shares[host], work[host] / all_work);
  placement.host_of_satellite = std::move(cut.host_of);
  // A link on board is too short to hide the way between two hosts.
  for (uint32_t at = 0; at < network.endpoints(); ++at) {
    const Endpoint& endpoint = network.scenario().endpoints[at];
    if (endpoint.satellite && endpoint.host.empty() && !placement.front)
      placement.host_of_endpoint[at] = placement.host_of_satellite[*endpoint.satellite];
  }
  placement.cutter = std::move(cut.for_moves);
  return placement;
}

}  // namespace skein

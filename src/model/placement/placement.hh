#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "model/placement/host_power.hh"
#include "model/placement/plane_cut.hh"
#include "model/topology/network.hh"
#include "model/traffic/demand.hh"

namespace skein {

// A worker that is about half busy, so that it catches up quickly after a stall.
inline constexpr double kPacketsPerWorker = 7e5;
inline bool is_light(const Demand& demand) { return demand.packets_per_s() <= kPacketsPerWorker; }

// Which host runs what. Every host works out the same. Synthetic terminals and gateway
// antennas live with their satellite.
struct Placement {
  // That share the endpoints.
  unsigned edge_hosts() const { return front ? 1 : hosts; }

  unsigned hosts = 1;
  std::vector<HostId> host_of_satellite;  // At the start. During the run, read Slot::host_of.
  std::vector<HostId> host_of_endpoint;
  std::optional<HostId> front;  // With a lead. It has every endpoint.
  // Of the work, that each host should be ready for: what it was given, and at least what its speed is worth.
  std::vector<double> shares;
  std::vector<double> speeds;                     // By which the first cut was made.
  std::vector<uint64_t> surveyed;                 // The first epochs of the slots that it was made for.
  std::optional<PlaneCutter> cutter;              // With more than one host, unless the scenario has cuts.
  std::map<uint64_t, std::vector<HostId>> moves;  // The scenario's later cuts, by their first epochs.
};

// Without `powers` the hosts are alike. A heavy load that `is_cut_again` as the run goes on is cut for its
// start. Throws InputError if an endpoint asks for a host that is not in `host_names`, or if the scenario's
// cuts need more hosts.
Placement place(const Network& network, const Demand& demand, std::span<const std::string> host_names,
                std::span<const HostPower> powers = {}, bool is_cut_again = false,
                bool uses_every_host = false);

}  // namespace skein

#pragma once

#include "model/topology/epoch.hh"
#include "record/part_writer.hh"

namespace skein {

// A header with everything that follows from the scenario. The caller adds the run's id, start, hosts and
// placement.
RunHeader describe_network(const Network& network);

// The peers that a host has cut. The model may not know yet, and never takes their endpoints down.
struct LostHosts {
  HostSet hosts = 0;
  std::span<const HostId> host_of_endpoint;
};

// The route between two endpoints, both included. It is empty unless a packet could get through in this
// epoch.
std::vector<NodeId> open_route(const Network& network, const Epoch& epoch, const LostHosts& lost, NodeId from,
                               NodeId to);

// Appends the route of each pair of endpoints that has sent since the last sample. Call it for every epoch
// that the engine has entered. It samples the first of each second, or fewer in a run of over ten minutes.
void record_paths(const Network& network, const Epoch& epoch, const LostHosts& lost, PartWriter& writer);
// The same as the run ends, with its last epoch. Call it once the engine has reached `end`.
void record_last_paths(const Network& network, const Epoch& epoch, const LostHosts& lost, RunTime end,
                       PartWriter& writer);

}  // namespace skein

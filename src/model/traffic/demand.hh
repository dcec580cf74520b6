#pragma once

#include <vector>

#include "model/topology/network.hh"

namespace skein {

// One sender's stream of synthetic packets to one receiver.
struct Flow {
  NodeId from{}, to{};
  uint32_t entry = 0;       // In Scenario::traffic.
  float packets_per_s = 0;  // The long-run mean.
};

// Every flow of a scenario. Immutable, and the same on every host.
class Demand {
 public:
  // Throws InputError for traffic that has nobody to go to.
  explicit Demand(const Network& network);

  // Those from terminals come first, by sender; then those from gateways, by receiver.
  const std::vector<Flow>& flows() const { return flows_; }
  // Any one of the flows that end at a terminal, which must have one.
  uint32_t flow_to(uint32_t terminal) const { return flow_to_[terminal]; }
  // The sum over all flows.
  double packets_per_s() const { return packets_per_s_; }

  // The size of all a flow's packets, or 0 if they differ.
  uint16_t only_size(const Flow& flow) const { return only_sizes_[flow.entry]; }
  // The size of a flow's packet. It follows from these alone, so it need not travel between hosts.
  uint32_t packet_bytes(uint32_t flow, RunTime born) const {
    const uint32_t bytes = only_size(flows_[flow]);
    return bytes != 0 ? bytes : draw_bytes(flow, born);
  }

 private:
  uint32_t draw_bytes(uint32_t flow, RunTime born) const;

  const Scenario& scenario_;
  std::vector<uint16_t> only_sizes_;  // For each entry.
  std::vector<Flow> flows_;
  std::vector<uint32_t> flow_to_;
  double packets_per_s_ = 0;
};

// The mean size of an entry's packets.
double mean_packet_bytes(const Traffic& traffic);

}  // namespace skein

#pragma once

#include <span>
#include <vector>

#include "base/random.hh"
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
  // The sum over all flows.
  double packets_per_s() const { return packets_per_s_; }

  // The DSCP, above two bits of ECN, with which a flow's packets are sent.
  uint8_t traffic_class(uint32_t flow) const {
    const Traffic& entry = entries_[flows_[flow].entry];
    return static_cast<uint8_t>(entry.dscp << 2 | entry.ecn);
  }

  bool has_mixed_sizes() const { return has_mixed_sizes_; }
  // The size of all a flow's packets, or 0 if they differ.
  uint16_t only_size(const Flow& flow) const { return only_sizes_[flow.entry]; }
  // The size of a flow's packet. It follows from these alone, so it need not travel between hosts.
  uint32_t packet_bytes(uint32_t flow, RunTime born) const {
    const uint32_t bytes = only_size(flows_[flow]);
    return bytes != 0 ? bytes : size_from(flows_[flow].entry, size_bits(flow, born));
  }
  // Its two steps: the packet's 64 random bits, and the size that they stand for in its flow's entry.
  uint64_t size_bits(uint64_t flow, RunTime born) const {
    return Random{key_of(size_key_, flow, to_ns(born))}.bits();
  }
  uint32_t size_from(uint32_t entry, uint64_t bits) const {
    const std::vector<SizeShare>& sizes = entries_[entry].sizes;
    double left = static_cast<double>(static_cast<int64_t>(bits >> 11)) * 0x1p-53;
    size_t choice = 0;
    for (auto size = sizes.begin(); size != sizes.end() - 1; ++size)
      choice += (left -= size->share) >= 0 ? 1 : 0;
    return sizes[choice].bytes;
  }

 private:
  std::span<const Traffic> entries_;
  uint64_t size_key_;
  std::vector<uint16_t> only_sizes_;  // For each entry.
  std::vector<Flow> flows_;
  double packets_per_s_ = 0;
  bool has_mixed_sizes_ = false;
};

// The mean size of an entry's packets.
double mean_packet_bytes(const Traffic& traffic);

}  // namespace skein

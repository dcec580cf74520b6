#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/random.hh"
#include "model/scenario/sample.hh"
#include "model/topology/slot.hh"
#include "model/topology/traffic_draws.hh"
#include "model/traffic/connections.hh"
#include "model/traffic/identity.hh"

namespace skein {

// Every flow of a scenario. Immutable, and the same on every host.
class Demand {
 public:
  // Plans that are made before there are routes take this share of whole_flows() to run.
  static constexpr double kUsuallyWhole = 0.2;

  // Throws InputError for traffic that has nobody to go to.
  explicit Demand(const Network& network);

  // The open-loop ones, whose births are drawn ahead. Those from terminals come first, by sender; then those
  // from gateways, by receiver; then those from satellites.
  const std::vector<Flow>& flows() const { return flows_; }
  // With record.demands, each one's row of demands.csv.
  const std::vector<uint32_t>& rows_of_flows() const { return rows_; }
  bool is_from_terminal(const Flow& flow) const { return index_of(flow.from) >= first_terminal_; }
  // The same flows at their whole rates, if a sample may run some of them whole for a slot. Otherwise empty.
  const std::vector<Flow>& whole_flows() const { return whole_flows_; }
  // A satellite's flow to its nearest gateway has a further number for each gateway but the first, so that a
  // packet's destination follows from its flow.
  uint32_t number_towards(uint32_t flow, NodeId gateway) const {
    return flow + (index_of(gateway) - first_gateway_) * satellites_flows_;
  }
  // Their flows are numbered after all those.
  const Connections& connections() const { return connections_; }
  // For plans: the open-loop flows, and then the connections' with the rates that are forecast for them.
  std::array<std::span<const Flow>, 2> all_flows() const { return {flows_, forecast_}; }
  bool empty() const { return flows_.empty() && connections_.empty(); }

  // Any packet's flow has a number below this.
  uint32_t flow_count() const { return connections_.end_of_flows(); }
  Flow flow(uint32_t number) const {
    if (number < flows_.size()) return flows_[number];
    return connections_.has_flow(number) ? connections_.flow(connections_.part_of(number))
                                         : flow_to_later_gateway(number);
  }
  [[gnu::always_inline]] void prefetch(uint32_t flow) const {
    if (flow < flows_.size()) return __builtin_prefetch(&flows_[flow]);
    if (connections_.has_flow(flow))
      __builtin_prefetch(&connections_.all()[connections_.part_of(flow).connection]);
  }
  uint32_t entry_of(uint32_t flow) const {
    if (flow < flows_.size()) return flows_[flow].entry;
    return connections_.has_flow(flow) ? connections_.all()[connections_.part_of(flow).connection].entry
                                       : flow_to_later_gateway(flow).entry;
  }
  // The sum over all flows, with that share: see PeakLoad.
  double packets_per_s() const { return packets_per_s_; }

  // The DSCP, above two bits of ECN, with which a flow's packets are sent.
  uint8_t traffic_class(uint32_t flow) const {
    const Traffic& entry = entries_[entry_of(flow)];
    return static_cast<uint8_t>(entry.dscp << 2 | (is_of_acks(flow) ? 0 : entry.ecn));
  }

  // How many packets a sampled one stands for. 1 if none is sampled.
  double sample_weight() const { return sample_weight_; }
  // The same for each entry.
  const double* weights() const { return weights_.data(); }
  bool is_sampled(uint32_t flow) const { return weights_[entry_of(flow)] != 1; }
  // Beside a sample, a packet that is not is marked: see Course.
  bool is_lump(const Identity& packet) const { return is_sampled(packet.flow) && !packet.is_whole(); }
  // Whether some entries are sampled and some are not.
  bool has_whole_entries() const { return has_whole_entries_; }
  bool has_whole_beside_sample() const { return has_whole_beside_sample_; }

  bool has_mixed_sizes() const { return has_mixed_sizes_; }
  // The size of all a flow's packets, or 0 if they differ.
  uint16_t only_size(const Flow& flow) const { return only_sizes_[flow.entry]; }
  // A packet's size follows from its identity, so it need not travel between hosts.
  uint32_t packet_bytes(const Identity& packet) const { return packet_bytes(packet, sizing_of(packet.flow)); }
  // All that it needs of the flow's record, in kSizingBits: the only size, or else the entry above the mark.
  static constexpr uint32_t kSizingBits = 17, kSizesDiffer = 1 << (kSizingBits - 1);
  uint32_t sizing_of(uint32_t flow) const {
    if (is_of_acks(flow)) return kAckBytes;
    const uint32_t entry = entry_of(flow), bytes = only_sizes_[entry];
    return bytes != 0 ? bytes : kSizesDiffer + entry;
  }
  uint32_t packet_bytes(const Identity& packet, uint32_t sizing) const {
    if (packet.is_headers_only()) return kAckBytes;
    return sizing < kSizesDiffer ? sizing
                                 : size_from(sizing - kSizesDiffer, size_bits(packet.flow, packet.born));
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
  bool is_of_acks(uint32_t flow) const {
    return connections_.has_flow(flow) && connections_.part_of(flow).is_ack;
  }
  Flow flow_to_later_gateway(uint32_t number) const;

  std::span<const Traffic> entries_;
  uint64_t size_key_;
  std::vector<uint16_t> only_sizes_;  // For each entry.
  std::vector<double> weights_;       // The same.
  std::vector<Flow> flows_, whole_flows_, forecast_;
  std::vector<uint32_t> rows_;
  uint32_t first_gateway_, first_terminal_, satellites_flows_ = 0;
  Connections connections_;
  double packets_per_s_ = 0, sample_weight_ = 1;
  bool has_mixed_sizes_ = false, has_whole_entries_ = false, has_whole_beside_sample_ = false;
};

// Where a flow's packets go that are born in a slot.
inline NodeId destination_in(const Network& network, const Slot& slot, const Flow& flow) {
  if (!network.is_satellite(flow.from)) return flow.to;
  const std::optional<uint32_t>& set = network.scenario().traffic[flow.entry].gateway_set;
  return set ? slot.nearest_gateways[*set][index_of(flow.from)] : flow.to;
}

// The mean size of an entry's packets.
double mean_packet_bytes(const Traffic& traffic);

}  // namespace skein

#pragma once

#include <optional>
#include <span>
#include <vector>

#include "model/scenario/limits.hh"
#include "model/topology/network.hh"
#include "model/traffic/flow.hh"

namespace skein {

// One user of an entry that has UserSettings. An end is a synthetic terminal, a server behind a gateway, or,
// along a pair's path, stands at an endpoint's satellite and uses none of the endpoint's own link.
struct UserConnection {
  static constexpr uint16_t kNoPop = UINT16_MAX;

  NodeId from{}, to{};  // Of its data. A server at a PoP has the PoP's nearest gateway.
  uint16_t entry = 0, pop = kNoPop;
  uint16_t senders_keeper = 0, receivers_keeper = 0;
};

// Every connection of a scenario, the numbers of their flows, and who keeps their ends. Immutable, and the
// same on every host.
//
// A connection has two flows, data and acknowledgements, for each of its ways. A way is a fibre of its PoP,
// so that a packet's gateway follows from its flow. Any other connection has only way 0.
//
// A keeper holds some terminals' ends of connections, and their uplinks, whichever satellites serve them. The
// first keepers are the cells. A server is kept with its terminal.
class Connections {
 public:
  // What a flow's number stands for.
  struct Part {
    uint32_t connection = 0, way = 0;
    bool is_ack = false;
  };
  static constexpr uint16_t kNoKeeper = UINT16_MAX;

  Connections() = default;
  // Their flows are numbered from `first_flow`. Throws InputError if there are not numbers enough.
  Connections(const Network& network, uint32_t first_flow);

  const Network& network() const { return *network_; }
  std::span<const UserConnection> all() const { return all_; }
  bool empty() const { return all_.empty(); }
  // An entry's connections are together.
  uint32_t first_of_entry(uint32_t entry) const { return first_of_entry_[entry]; }

  bool has_flow(uint32_t flow) const { return flow >= first_flow_; }
  uint32_t end_of_flows() const { return end_of_flows_; }
  uint32_t number_of(Part part) const {
    return first_flow_ + 2 * (part.way * count_ + part.connection) + (part.is_ack ? 1 : 0);
  }
  Part part_of(uint32_t flow) const {
    const uint32_t pair = (flow - first_flow_) / 2;
    const bool is_ack = (flow - first_flow_) % 2 != 0;
    return pair < count_ ? Part{pair, 0, is_ack} : Part{pair % count_, pair / count_, is_ack};
  }
  // Without its rate.
  Flow flow(Part part) const;
  // With the way of the router at which a packet for `to` left the sky, which next hops may have chosen.
  Part as_landed(Part part, NodeId to, NodeId router) const;
  // Between a router and an end that is no synthetic terminal.
  Nanos ground_delay(Part part) const {
    const UserConnection& one = all_[part.connection];
    const Nanos own = ground_delays_[one.entry];
    return one.pop == UserConnection::kNoPop
               ? own
               : own + network_->scenario().pops[one.pop].fibres[part.way].delay;
  }

  // Where routes split by flow, a pair's packets and the load along their path all take the likeliest way.
  bool keeps_to_path(NodeId from, NodeId to) const {
    return std::ranges::binary_search(kept_pairs_, std::pair{std::min(from, to), std::max(from, to)});
  }
  bool keeps_to_path(uint32_t flow) const {
    return !kept_pairs_.empty() && has_flow(flow) &&
           network_->scenario().traffic[all_[part_of(flow).connection].entry].users->along;
  }

  // With the cells.
  uint32_t keepers() const { return keepers_; }
  // kNoKeeper unless it is an end of some connection.
  uint16_t keeper_of(uint32_t terminal) const { return empty() ? kNoKeeper : keeper_of_[terminal]; }
  const uint16_t* keepers_of_terminals() const { return keeper_of_.data(); }

 private:
  void add_between_sides(uint16_t entry);
  void add_along_pair(uint16_t entry);
  void choose_keepers();

  const Network* network_ = nullptr;
  std::vector<UserConnection> all_;
  std::vector<uint32_t> first_of_entry_;
  std::vector<Nanos> ground_delays_;                   // For each entry.
  std::vector<std::pair<NodeId, NodeId>> kept_pairs_;  // In order, and each with its lower node first.
  std::vector<uint16_t> keeper_of_;
  uint32_t count_ = 0, first_flow_ = 0, end_of_flows_ = 0, keepers_ = 0;
};

static_assert(kMaxCells + kMaxUserKeepers < Connections::kNoKeeper);
static_assert(kMaxTrafficEntries <= UINT16_MAX && kMaxPops < UserConnection::kNoPop);

// Whether an end sends and receives over a terminal's own link.
inline bool is_synthetic_terminal(const Network& network, NodeId node) {
  return index_of(node) >= network.routers() + network.endpoints();
}

}  // namespace skein

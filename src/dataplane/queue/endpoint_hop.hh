#pragma once

#include <unordered_map>

#include "dataplane/queue/waiting.hh"
#include "record/recorder.hh"

namespace skein {

// What a real packet's account says of one direction of an endpoint's link, whichever queue it has waited in.
class EndpointHop {
 public:
  EndpointHop(const Network& network, Recorder& recorder, uint32_t endpoint, Direction direction)
      : network_(network), recorder_(recorder), endpoint_(endpoint), direction_(direction) {}

  // What its chances are drawn from. Packets come in the order in which they join the queue.
  uint64_t key_for(const Entry& entry);
  // For a packet whose last bit is sent at `leaves`.
  void leave(Waiting& waiting, RunTime leaves, Nanos jitter, RunTime arrival);
  // The same without cross().
  void note_leaving(Waiting& waiting, RunTime leaves, Nanos jitter);
  // Whether a trace gives its delay.
  bool is_traced(const RealPacket& packet) const;
  // For such a packet, the part of note_leaving() that a server's link needs. It can keep only those packets
  // in order that it is given in order.
  void add_traced_delay(RealPacket& packet, Nanos in_queue, Nanos by_event, bool is_in_order = true);
  // Afterwards the packet is at packet.node at packet.time.
  void cross(RealPacket& packet, EpochId epoch, NodeId router, Nanos delay, RunTime arrival) const;
  double rate_bps(const Epoch& epoch) const {
    const EndpointLink& link = epoch.endpoints[endpoint_];
    return (direction_ == Direction::kUp ? link.up : link.down_link).rate_bps;
  }
  NodeId far_end(NodeId router) const {
    return direction_ == Direction::kUp ? router : network_.terminal_node(endpoint_);
  }

 private:
  const Network& network_;
  Recorder& recorder_;
  uint32_t endpoint_;
  Direction direction_;
  // Results before part format 10 have no Entry::tie. Their runs counted equal keys that came in a row.
  uint64_t last_key_ = 0, repeats_ = 0;
  std::unordered_map<NodeId, RunTime> last_traced_arrival_;  // By sender.
};

// Whether a trace gives the delay of a packet that has left its sender's link.
bool has_traced_delay(const Network& network, const RealPacket& packet);

// What a packet meets on an endpoint's link in this epoch, besides queueing and jitter.
Nanos fixed_delay(const Network& network, const Epoch& epoch, uint32_t endpoint);

// Its queues are left empty.
LinkSample sample_link(const Network& network, const Epoch& epoch, uint32_t endpoint);

}  // namespace skein

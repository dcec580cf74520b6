#pragma once

#include <optional>

#include "base/random.hh"
#include "dataplane/engine/router_counts.hh"
#include "dataplane/exchange/exchange.hh"
#include "dataplane/packet/buffer_pool.hh"
#include "model/traffic/demand.hh"
#include "record/run_records.hh"

namespace skein {

// One synthetic packet's term in the digest. Terms are summed, so order does not matter.
inline uint64_t digest_term(const Identity& packet, Fate fate, RunTime end) {
  return key_of(packet.flow, to_ns(packet.born), to_ns(end) * 4 + static_cast<int64_t>(fate));
}

// One worker's account of synthetic packets. Every handle that it makes comes back to it, or to another
// worker's, in one of three ways: delivered, dropped with a reason, or handed to another host.
class Fates {
 public:
  Fates(const Network& network, const Demand& demand, BufferPool& pool, const Exchange& exchange,
        RouterCounts* router_counts)
      : network_(network),
        demand_(demand),
        pool_(pool),
        exchange_(exchange),
        router_counts_(router_counts),
        buffers_(pool) {}

  // Empty if the pool has run out; the packet has then been counted as dropped.
  std::optional<Packet> admit(const Identity& identity, uint32_t bytes, Course course) {
    if (const std::optional<uint32_t> buffer = buffers_.take(identity)) [[likely]]
      return Packet{*buffer, identity.to, bytes, course};
    ++totals.emulator_drops;
    count_end(identity, Fate::kQueueFull, identity.born, course.hops());
    return std::nullopt;
  }
  // Packets that the Border has passed on.
  void count_entries(size_t count) { entries_ += count; }

  uint32_t bytes_of(const Packet& packet) const {
    if (packet.plain_bytes() != 0 || packet.is_real()) [[likely]]
      return packet.plain_bytes();
    const Identity& identity = pool_[packet.buffer()];
    return demand_.packet_bytes(identity.flow, identity.born);
  }

  void deliver(Packet packet, RunTime time) {
    const Identity& identity = pool_[packet.buffer()];
    totals.synthetic_delay_ns_high +=
        __builtin_add_overflow(totals.synthetic_delay_ns, (time - identity.born).count(),
                               &totals.synthetic_delay_ns)
            ? 1
            : 0;
    count_end(identity, Fate::kDelivered, time, packet.course.hops());
    buffers_.give_back(std::move(packet));
  }

  // At packet.course.node(), which it reached at `time`.
  void drop(Packet packet, RunTime time, Fate fate, Detail detail);

  // For a packet that ends before it has a buffer, on its terminal's uplink.
  void count_end(const Identity& identity, Fate fate, RunTime time, uint32_t hops) {
    FateCounts& counts = totals.synthetic;
    ++(fate == Fate::kDelivered   ? counts.delivered
       : fate == Fate::kQueueFull ? counts.queue_full
       : fate == Fate::kNoLink    ? counts.no_link
                                  : counts.host_lost);
    totals.synthetic_hops += hops;
    totals.synthetic_digest += digest_term(identity, fate, time);
  }

  // To its next router, on another host. Its column is for `slot`.
  void hand_to_host(Packet packet, RunTime time, const Slot& slot, HostId host, Outbox<Crossing>& outbox);

  // Between hosts a Handoff is counted as a packet.
  void send_handoff(const Crossing& handoff, HostId host, Outbox<Crossing>& outbox);

  // Leaves out those that came from the Border, which adds all that it has received.
  const Totals& count_in_flight();

  Totals totals;
  bool may_hand_off = false;  // A Handoff that may yet be sent counts as in flight.

 private:
  const Network& network_;
  const Demand& demand_;
  BufferPool& pool_;
  const Exchange& exchange_;
  RouterCounts* router_counts_;
  BufferCache buffers_;

  uint64_t entries_ = 0;
};

}  // namespace skein

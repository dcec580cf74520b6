#pragma once

#include <optional>
#include <span>

#include "base/random.hh"
#include "dataplane/engine/router_counts.hh"
#include "dataplane/exchange/exchange.hh"
#include "dataplane/packet/buffer_pool.hh"
#include "model/bucket/lump.hh"
#include "model/traffic/demand.hh"
#include "record/run_records.hh"

namespace skein {

class DemandMeter;

// One synthetic packet's term in the digest. Terms are summed, so order does not matter.
inline uint64_t digest_term(uint64_t flow, int64_t born_ns, Fate fate, int64_t end_ns) {
  return key_of(flow, born_ns, end_ns * 4 + static_cast<int64_t>(fate));
}
inline uint64_t digest_term(const Identity& packet, Fate fate, RunTime end) {
  return digest_term(packet.flow, to_ns(packet.born), fate, to_ns(end));
}

// One worker's account of synthetic packets. Every handle that it makes comes back to it, or to another
// worker's, in one of three ways: delivered, dropped with a reason, or handed to another host.
class Fates {
 public:
  Fates(const Demand& demand, BufferPool& pool, const Exchange& exchange, RouterCounts* router_counts)
      : demand_(demand), pool_(pool), exchange_(exchange), router_counts_(router_counts), buffers_(pool) {}

  // Empty if the pool has run out; the packet has then been counted as dropped.
  [[gnu::always_inline]] std::optional<Packet> admit(const Identity& identity, NodeId to, uint32_t bytes,
                                                     Course course) {
    if (demand_.has_whole_beside_sample() && !demand_.is_lump(identity)) [[unlikely]]
      course.mark_oversize();
    if (buffers_.make_ready()) [[likely]] {
      BufferCache::Run buffers{buffers_};
      const uint32_t buffer = buffers.take(identity);
      buffers.finish();
      return Packet{buffer, to, bytes, course};
    }
    ++totals.emulator_drops;
    count_end(identity, Fate::kQueueFull, identity.born, course.hops());
    return std::nullopt;
  }
  std::optional<Packet> admit(const Identity& identity, NodeId to, Course course) {
    return admit(identity, to, demand_.packet_bytes(identity), course);
  }
  // For a caller that admits many at once.
  BufferCache& buffers() { return buffers_; }
  // For one that a LongQueue now has. It is in flight until it enters again.
  void set_aside(Packet packet) {
    --entries_;
    buffers_.give_back(std::move(packet));
  }
  // Packets that the Border has passed on, or that were set aside.
  void count_entries(size_t count) { entries_ += count; }

  // What it takes of a bucket that it reaches at `time`.
  Lump lump_of(const Packet& packet, RunTime time) const {
    const double weight = demand_.sample_weight();
    if (const uint32_t bytes = packet.plain_bytes(); bytes != 0 || packet.is_real()) [[likely]]
      return weight == 1 || packet.is_real() || packet.course.is_oversize() ? bytes
                                                                            : Lump{bytes, weight, time};
    const Identity& identity = pool_[packet.buffer()];
    return {demand_.packet_bytes(identity), demand_.is_lump(identity) ? weight : 1, time};
  }
  uint32_t bytes_of(const Packet& packet) const { return lump_of(packet, {}).bytes; }
  uint32_t own_bytes_of(const Packet& packet) const {
    const Lump lump = lump_of(packet, {});
    return lump.bytes - lump.others_bytes;
  }

  // What some delivered packets add to the totals.
  struct Delivered {
    uint64_t hops = 0, delay_ns = 0, digest = 0;
  };
  void deliver(std::span<Packet> packets, const Delivered& sums) {
    totals.synthetic.delivered += packets.size();
    totals.synthetic_hops += sums.hops;
    totals.synthetic_digest += sums.digest;
    if (__builtin_add_overflow(totals.synthetic_delay_ns, sums.delay_ns, &totals.synthetic_delay_ns))
      ++totals.synthetic_delay_ns_high;
    buffers_.give_back(packets);
  }

  // At packet.course.node(), which it reached at `time`.
  void drop(Packet packet, RunTime time, Fate fate, Detail detail);

  // The same for one that is at no router.
  void drop_on_ground(Packet packet, RunTime time, Fate fate);

  // For a packet that ends before it has a buffer, on its terminal's uplink.
  void count_end(const Identity& identity, Fate fate, RunTime time, uint32_t hops) {
    FateCounts& counts = totals.synthetic;
    ++(fate == Fate::kDelivered   ? counts.delivered
       : fate == Fate::kQueueFull ? counts.queue_full
       : fate == Fate::kNoLink    ? counts.no_link
                                  : counts.host_lost);
    totals.synthetic_hops += hops;
    totals.synthetic_digest += digest_term(identity, fate, time);
    if (demands != nullptr) [[unlikely]]
      count_in_demand(identity, fate);
  }

  void hand_to_host(Packet&& packet, RunTime time, uint32_t entry_point, HostId host, HostOutbox& outbox) {
    const Identity& identity = pool_[packet.buffer()];
    hand_to_host(std::move(packet), identity, time, entry_point, host, outbox);
  }
  // With an identity that is newer than its buffer's.
  [[gnu::always_inline]] void hand_to_host(Packet&& packet, const Identity& identity, RunTime time,
                                           uint32_t entry_point, HostId host, HostOutbox& outbox) {
    if (exchange_.is_lost(host)) [[unlikely]]
      return drop(std::move(packet), time, Fate::kHostLost, Detail::kNone);
    outbox.add(time, identity.born, identity.flow, entry_point, static_cast<uint8_t>(packet.course.hops()),
               identity.word);
    ++totals.synthetic_sent[index_of(host)];
    buffers_.give_back(std::move(packet));
  }

  // Leaves out those that came from the Border, which adds all that it has received.
  const Totals& count_in_flight();

  Totals totals;
  DemandMeter* demands = nullptr;  // Only with record.demands.
  // The last rows that a cell will record count as in flight.
  bool has_more_to_record = false;
  // So do the births that are set aside on its shelves.
  bool awaits_births = false;

 private:
  void count_in_demand(const Identity& identity, Fate fate) const;

  const Demand& demand_;
  BufferPool& pool_;
  const Exchange& exchange_;
  RouterCounts* router_counts_;
  BufferCache buffers_;

  uint64_t entries_ = 0;
};

}  // namespace skein

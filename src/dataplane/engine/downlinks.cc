#include "dataplane/engine/downlinks.hh"

#include "dataplane/peers/peer_lookahead.hh"

namespace skein {

[[gnu::always_inline]] inline void Downlinks::book_one(Packet packet, const Epoch& epoch, RunTime reached,
                                                       RunTime enters) {
  const AccessLinks::Outcome booking =
      links_.book(cursor_, epoch, network_.terminal_of(packet.to()), buffers_[packet.buffer()],
                  fates_.bytes_of(packet), enters, reached);
  if (booking.fate != Fate::kDelivered) [[unlikely]]
    return fates_.drop(std::move(packet), reached, booking.fate, Detail::kNone);
  if (booking.moves_to != kNoNode) [[unlikely]] {
    static_assert(AccessLinks::kLeastMoveTime >= PeerLookahead::kLongest);
    // A deep queue may be moved more often than a packet may hop, so the count stops short of the limit.
    const Course::Step step = Course::step(packet.course.node(), booking.moves_to);
    const Course::Step hop = Course::step(NodeId{}, NodeId{});
    const bool counts = packet.course.hops() < kMaxHops - 1;
    packet.course.take(counts ? step : Course::Step{index_of(step) - index_of(hop)});
    return dispatcher_.add(std::move(packet), booking.arrival, nullptr);
  }
  packet.course.count_hop();
  deliveries_.add(std::move(packet), booking.arrival);
}

void Downlinks::book_all(std::span<TimedPacket> packets, const Epoch& epoch, RunTime window_start) {
  stale_.clear();
  stale_.make_room(packets.size());
  for (const TimedPacket& one : packets) {
    const uint32_t terminal = network_.terminal_of(one.packet.to());
    stale_.append_if(!links_.is_fresh(epoch, terminal)) = terminal;
  }
  for (const uint32_t terminal : stale_) links_.prefetch_geometry(epoch, terminal);
  for (const uint32_t terminal : stale_) links_.refresh(epoch, terminal);

  for (TimedPacket& one : packets) {
    const RunTime reached = window_start + Nanos{one.packet.course.offset_ns()};
    book_one(std::move(one.packet), epoch, reached, one.time);
  }
}

}  // namespace skein

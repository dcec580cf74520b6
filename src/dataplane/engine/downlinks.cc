#include "dataplane/engine/downlinks.hh"

#include "dataplane/peers/handoff.hh"
#include "dataplane/peers/peer_lookahead.hh"
#include "model/topology/cells.hh"

namespace skein {

Downlinks::Downlinks(const EngineSetup& setup, AccessLinks& links, BufferPool& buffers, EpochCursor& cursor,
                     TimingWheel& deliveries, Fates& fates, Dispatcher& dispatcher)
    : setup_(setup),
      network_(setup.network),
      links_(links),
      buffers_(buffers),
      cursor_(cursor),
      deliveries_(deliveries),
      fates_(fates),
      dispatcher_(dispatcher),
      handoff_time_(handoff_time(network_)) {}

void Downlinks::adopt(const Epoch& epoch) {
  if (epoch.start != epoch.slot->start) return;
  if (epoch.slot->moves.gainers != 0) follow_moves(epoch);
  if (epoch.start < epoch.slot->earlier_plans_end) return hand_off_unforeseen(epoch);
  // Nothing of these terminals is in the cache, and every worker waits for this one.
  constexpr size_t kAtOnce = 64;
  size_t kept = 0;
  for (size_t first = 0; first < watched_.size(); first += kAtOnce) {
    const auto some = std::span{watched_}.subspan(first, std::min(kAtOnce, watched_.size() - first));
    for (const uint32_t terminal : some) {
      links_.prefetch(terminal);
      links_.prefetch_geometry(epoch, terminal);
    }
    for (const uint32_t terminal : some) links_.prefetch_satellite(epoch, terminal);
    for (const uint32_t terminal : some) {
      if (!has_new_link(epoch, terminal) || !hand_off(epoch, terminal)) watched_[kept++] = terminal;
    }
  }
  watched_.resize(kept);
}

// A link that goes on is watched by its satellite's new host.
void Downlinks::follow_moves(const Epoch& epoch) {
  const Slot& slot = *epoch.slot;
  const std::vector<uint32_t>& moved = slot.moves.terminals;
  std::erase_if(watched_, [&](uint32_t terminal) { return std::ranges::binary_search(moved, terminal); });
  for (const uint32_t terminal : moved) {
    const uint32_t satellite = index_of(slot.satellite_of[terminal]);
    if (slot.host_of[satellite] == setup_.host && slot.worker_of[satellite] == dispatcher_.worker() &&
        links_.has_outlasted(terminal))
      watched_.push_back(terminal);
  }
}

// A change has cut a slot short, so a link can be busy though it was not to outlast that slot, and is not
// watched. Few terminals move then, and the host's first worker looks at them all.
void Downlinks::hand_off_unforeseen(const Epoch& epoch) {
  std::erase_if(watched_, [&](uint32_t terminal) { return has_new_link(epoch, terminal); });
  if (dispatcher_.worker() != 0 || setup_.demand.flows().empty()) return;
  for (uint32_t terminal = network_.endpoints(); terminal < network_.terminals(); ++terminal) {
    if (has_new_link(epoch, terminal) && links_.has_remains(terminal, epoch.start) &&
        !hand_off(epoch, terminal))
      watched_.push_back(terminal);
  }
}

// Returns whether the terminal needs no more watching here.
bool Downlinks::hand_off(const Epoch& epoch, uint32_t terminal) {
  const Slot& slot = *epoch.slot;
  const NodeId satellite = slot.satellite_of[terminal];
  if (const Calendar* const before = slot.version.replaces_in(index_of(epoch.id)))
    links_.retime(cursor_, terminal, epoch.start, *before);
  const AccessLinks::Remains remains = links_.end_link(slot, terminal);
  const HostId host = slot.host_of[index_of(satellite)];
  if (host == setup_.host) {
    links_.inherit(epoch, terminal, remains);
    return !links_.starts_to_outlast(slot, terminal, handoff_time_);
  }
  const RunTime due = slot.start + handoff_time_;
  const uint32_t flow = setup_.demand.flow_to(terminal);
  const auto send = [&](Handoff::Kind kind, RunTime value) {
    dispatcher_.send_handoff(Handoff{kind, value - slot.start}.to_crossing(due, flow, satellite), host);
  };
  if (remains.busy_until > slot.start)
    send(remains.was_cut ? Handoff::Kind::kBusyUntilCut : Handoff::Kind::kBusyUntil, remains.busy_until);
  if (remains.last_arrival >= due) send(Handoff::Kind::kLastArrival, remains.last_arrival);
  return true;
}

void Downlinks::take_handoffs(const Epoch& epoch, RunTime window_start) {
  const Slot& slot = *epoch.slot;
  fates_.count_entries(std::erase_if(dispatcher_.handoffs, [&](const Crossing& crossing) {
    if (crossing.time >= window_start + kWindow) return false;
    const uint32_t terminal = network_.terminal_of(setup_.demand.flows()[crossing.flow].to);
    // In loose order it may have slipped past the next handover.
    if (slot.satellite_of[terminal] != NodeId{crossing.entry_point}) return true;
    const Handoff handoff = Handoff::from(crossing);
    AccessLinks::Remains remains{.was_cut = handoff.kind == Handoff::Kind::kBusyUntilCut};
    (handoff.kind == Handoff::Kind::kLastArrival ? remains.last_arrival : remains.busy_until) =
        network_.epoch_start(slot.linked_since[terminal]) + handoff.value;
    links_.inherit(epoch, terminal, remains);
    watch(epoch, terminal, Fate::kDelivered);
    return true;
  }));
}

// A lost packet ends at once but still takes its turn, so its queue may be handed off when no packet is left.
// The host has not drained until all hosts are past that.
void Downlinks::watch(const Epoch& epoch, uint32_t terminal, Fate fate) {
  if (links_.starts_to_outlast(*epoch.slot, terminal, handoff_time_)) watched_.push_back(terminal);
  if (const RunTime end = links_.busy_until(terminal); fate == Fate::kNoLink && end > epoch.end)
    lost_packets_end_ = std::max(lost_packets_end_, end + 2 * PeerLookahead::kLongest);
}

// Whether the satellite's own bucket has kept the packet until the queue has gone to another. A cell's
// packets stay, since the new satellite has them in the cell's queue already.
bool Downlinks::has_left(const Slot& slot, const Packet& packet, RunTime enters) {
  if (cell_of(network_, packet.to())) return false;
  LinkOutlook link{cursor_, packet.course.node(), packet.to(), enters, {}};
  return link.is_replaced(slot.end, enters - handoff_time_) && !link.is_cut(slot.end, enters);
}

// It may follow more often than a packet may hop, so the count stops short of the limit.
void Downlinks::follow_terminal(Packet packet, RunTime enters) {
  const NodeId here = packet.course.node();
  const NodeId next = cursor_.links_at(enters).slot->satellite_of[network_.terminal_of(packet.to())];
  const Course::Step step = Course::step(here, next == kNoNode ? here : next);
  const Course::Step hop = Course::step(NodeId{}, NodeId{});
  const bool counts = packet.course.hops() < kMaxHops - 1;
  packet.course.take(counts ? step : Course::Step{index_of(step) - index_of(hop)});
  dispatcher_.add(std::move(packet), enters, nullptr);
}

[[gnu::always_inline]] inline void Downlinks::book_one(Packet packet, const Epoch& epoch, RunTime reached,
                                                       RunTime enters) {
  const Slot& slot = *epoch.slot;
  if (enters >= slot.end && has_left(slot, packet, enters)) [[unlikely]]
    return follow_terminal(std::move(packet), enters);
  const Identity& identity = buffers_[packet.buffer()];
  const Booking booking = links_.book(cursor_, epoch, network_.terminal_of(packet.to()), identity,
                                      fates_.bytes_of(packet), enters);
  if (booking.fate != Fate::kDelivered || booking.arrival > slot.end) [[unlikely]] {
    watch(epoch, network_.terminal_of(packet.to()), booking.fate);
    if (booking.fate != Fate::kDelivered)
      return fates_.drop(std::move(packet), reached, booking.fate, Detail::kNone);
  }
  packet.course.count_hop();
  deliveries_.add(std::move(packet), booking.arrival);
}

// Returns the others.
std::span<TimedPacket> Downlinks::hold_for_new_links(std::span<TimedPacket> packets, const Epoch& epoch,
                                                     RunTime window_start) {
  size_t others = 0;
  for (TimedPacket& one : packets) {
    if (epoch.slot->linked_since[network_.terminal_of(one.packet.to())] == index_of(epoch.id)) {
      const RunTime reached = window_start + Nanos{one.packet.course.offset_ns()};
      held_.push_back({std::move(one.packet), reached, one.time});
    } else {
      packets[others++] = std::move(one);
    }
  }
  return packets.first(others);
}

// Only a satellite that has sunk below all that the run began with could land a packet before `now`.
void Downlinks::book_held(const Epoch& epoch, RunTime now) {
  for (Held& one : held_) {
    links_.inherit(epoch, network_.terminal_of(one.packet.to()), {.last_arrival = now - Nanos{1}});
    book_one(std::move(one.packet), epoch, one.reached, one.enters);
  }
  held_.clear();
}

void Downlinks::book_all(std::span<TimedPacket> packets, const Epoch& epoch, RunTime window_start) {
  if (window_start < epoch.slot->start + handoff_time_ && epoch.slot->number > 0) [[unlikely]] {
    packets = hold_for_new_links(packets, epoch, window_start);
  } else if (!dispatcher_.handoffs.empty() || !held_.empty()) [[unlikely]] {
    take_handoffs(epoch, window_start);
    book_held(epoch, window_start);
  }

  stale_.clear();
  stale_.make_room(packets.size());
  for (const TimedPacket& one : packets) {
    const uint32_t terminal = network_.terminal_of(one.packet.to());
    stale_.append_if(!links_.is_fresh(epoch, terminal)) = terminal;
  }
  for (const uint32_t terminal : stale_) links_.prefetch_geometry(epoch, terminal);
  for (const uint32_t terminal : stale_) links_.prefetch_satellite(epoch, terminal);
  for (const uint32_t terminal : stale_) links_.refresh(epoch, terminal);

  for (TimedPacket& one : packets) {
    const RunTime reached = window_start + Nanos{one.packet.course.offset_ns()};
    book_one(std::move(one.packet), epoch, reached, one.time);
  }
  fates_.may_hand_off = window_start < lost_packets_end_;
}

}  // namespace skein

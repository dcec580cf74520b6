#include "dataplane/engine/downlinks.hh"

#include "dataplane/engine/plain_downlinks.hh"
#include "dataplane/peers/peer_lookahead.hh"
#include "model/link/least_delay.hh"
#include "model/topology/cells.hh"

namespace skein {

Downlinks::Downlinks(const EngineSetup& setup, AccessLinks& links, Transit& transit, HandoffDealer& dealer,
                     BufferPool& buffers, EpochCursor& cursor, Deliveries& deliveries, Fates& fates,
                     Dispatcher& dispatcher)
    : setup_(setup),
      network_(setup.network),
      links_(links),
      transit_(transit),
      dealer_(dealer),
      buffers_(buffers),
      cursor_(cursor),
      deliveries_(deliveries),
      fates_(fates),
      dispatcher_(dispatcher),
      handoff_time_(handoff_time(network_)),
      least_delay_(handoff_time_ + least_access_delay(network_.scenario())) {}

void Downlinks::adopt(const Epoch& epoch) {
  if (epoch.start != epoch.slot->start || setup_.placement.hosts == 1) return;
  if (epoch.slot->moves.gainers != 0) follow_moves(epoch);
  outgoing_.resize(setup_.placement.hosts);
  epoch.start < epoch.slot->earlier_plans_end ? hand_off_unforeseen(epoch) : hand_off_watched(epoch);
  transit_.send(std::exchange(outgoing_, {}));
  awaits_handoffs_ = epoch.slot->number > 0;
}

void Downlinks::hand_off_watched(const Epoch& epoch) {
  // Nothing of these terminals is in the cache, and every worker waits for this one.
  constexpr size_t kAhead = 16;
  size_t kept = 0;
  for (size_t at = 0; at < watched_.size(); ++at) {
    const uint32_t terminal = watched_[at], later = watched_[std::min(at + kAhead, watched_.size() - 1)];
    links_.prefetch(later);
    __builtin_prefetch(&epoch.slot->satellite_of[later]);
    __builtin_prefetch(&epoch.slot->linked_since[later]);
    if (!has_new_link(epoch, terminal) || !hand_off(epoch, terminal)) watched_[kept++] = terminal;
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
  if (dispatcher_.worker() != 0 || setup_.demand.empty()) return;
  for (const uint32_t terminal : epoch.slot->new_links) {
    if (links_.has_remains(terminal, epoch.start) && !hand_off(epoch, terminal)) watched_.push_back(terminal);
  }
}

// Returns whether the terminal needs no more watching here.
bool Downlinks::hand_off(const Epoch& epoch, uint32_t terminal) {
  const Slot& slot = *epoch.slot;
  const NodeId satellite = slot.satellite_of[terminal];
  const HostId host = slot.host_of[index_of(satellite)];
  if (host == setup_.host) {
    links_.end_link_here(terminal);
    return !links_.starts_to_outlast(slot, terminal, least_delay_);
  }
  auto [busy_until, last_arrival, cut, long_queue] = links_.end_link(slot, terminal);
  if (busy_until > slot.start || last_arrival >= slot.start + least_delay_ || !cut.empty() ||
      !long_queue.empty()) {
    outgoing_[index_of(host)].push_back({.cargo = Cargo::kDownlinks,
                                         .epoch = index_of(epoch.id),
                                         .number = terminal,
                                         .queue = {busy_until, last_arrival},
                                         .cut = std::move(cut),
                                         .bytes = std::move(long_queue)});
  }
  return true;
}

void Downlinks::take_handoffs(const Epoch& epoch) {
  awaits_handoffs_ = false;
  Transit::Queues queues = dealer_.take(epoch, dispatcher_.worker());
  stale_.clear();
  for (const QueueState& state : queues) stale_.append() = state.number;
  links_.refresh_all(epoch, stale_);
  for (QueueState& state : queues) {
    links_.inherit(epoch, state.number,
                   {from_ticks(state.queue.busy_until), state.queue.last_arrival, std::move(state.cut),
                    std::move(state.bytes)});
    watch(epoch, state.number);
  }
}

void Downlinks::watch(const Epoch& epoch, uint32_t terminal) {
  if (setup_.placement.hosts > 1 && links_.starts_to_outlast(*epoch.slot, terminal, least_delay_))
    watched_.push_back(terminal);
}

// Whether the satellite's own bucket has kept the packet until the queue has gone to another. With one hop
// left it goes down from where it is, so none follows its terminal for ever.
bool Downlinks::has_left(const Slot& slot, const Packet& packet, RunTime enters) {
  LinkOutlook link{cursor_, packet.course.node(), packet.to(), enters, {}};
  if (packet.course.hops() >= kMaxHops - 1 || link.is_cut(slot.end, enters)) return false;
  const uint32_t terminal = network_.terminal_of(packet.to());
  if (terminal < network_.endpoints()) return false;  // Load along a pair's path ends beside its endpoint.
  if (cell_of(network_, packet.to())) return false;   // A cell's queue stays with its keeper.
  for (RunTime time = enters - handoff_time_; time >= slot.end;) {
    const Slot& later = *cursor_.links_at(time).slot;
    if (later.satellite_of[terminal] != packet.course.node()) return true;
    time = network_.epoch_start(later.linked_since[terminal]) - Nanos{1};
  }
  return false;
}

void Downlinks::follow_terminal(Packet packet, RunTime enters) {
  const NodeId here = packet.course.node();
  const NodeId next = cursor_.links_at(enters).slot->satellite_of[network_.terminal_of(packet.to())];
  packet.course.take(Course::step(here, next == kNoNode ? here : next));
  dispatcher_.add(std::move(packet), enters, nullptr);
}

// Returns the others.
std::span<TimedPacket> Downlinks::follow_terminals(std::span<TimedPacket> packets, const Slot& slot) {
  size_t others = 0;
  for (TimedPacket& one : packets) {
    if (one.time >= slot.end && has_left(slot, one.packet, one.time)) {
      follow_terminal(std::move(one.packet), one.time);
    } else {
      packets[others++] = std::move(one);
    }
  }
  return packets.first(others);
}

// The packets reached their satellites in the window that starts then.
void Downlinks::book(std::span<TimedPacket> packets, const Epoch& epoch, RunTime window_start) {
  stale_.clear();
  states_.clear();
  stale_.make_room(packets.size());
  states_.make_room(packets.size());
  uint32_t* stale = stale_.begin();
  int64_t* const states = states_.begin();
  const uint32_t routers = network_.routers(), epoch_after = index_of(epoch.id) + 1;
#pragma GCC unroll 2
  for (size_t at = 0; at < packets.size(); ++at) {
    const uint32_t terminal = index_of(packets[at].packet.to()) - routers;
    const AccessLinks::State& link = links_.state(terminal);
    const bool is_stale = link.epoch_after != epoch_after;
    states[at] = std::bit_cast<int64_t>(&link);
    *stale = terminal;
    stale += is_stale ? 1 : 0;
  }
  if (stale != stale_.begin()) links_.refresh_all(epoch, {stale_.begin(), stale});
  if (links_.has_noise()) return book_singly(packets, epoch, window_start);

  if (stale != stale_.begin() && links_.lends_places()) {
    for (size_t at = 0; at < packets.size(); ++at)
      states[at] = std::bit_cast<int64_t>(&links_.state(index_of(packets[at].packet.to()) - routers));
  }
  const PlainDownlinks plain{deliveries_, links_.quick_until(epoch),
                             std::min(epoch.slot->end + least_delay_ - Nanos{1}, deliveries_.soon_until()),
                             setup_.demand.sample_weight(), ties_under(network_.scenario())};
  // Where groups keep failing, as in an outage, they are tried less often.
  for (size_t at = 0, singly = 0; at < packets.size(); at += singly) {
    const size_t booked = plain.book(packets.subspan(at), states + at);
    at += booked;
    singly = std::min(booked > 0 ? PlainDownlinks::kGroup : 2 * singly + PlainDownlinks::kGroup,
                      packets.size() - at);
    if (singly > 0) book_singly(packets.subspan(at, singly), epoch, window_start);
  }
}

void Downlinks::book_singly(std::span<TimedPacket> packets, const Epoch& epoch, RunTime window_start) {
  const RunTime slot_end = epoch.slot->end;
  if (std::ranges::any_of(packets, [=](const TimedPacket& one) { return one.time >= slot_end; })) [[unlikely]]
    packets = follow_terminals(packets, *epoch.slot);

  const uint32_t routers = network_.routers();
  const auto terminal_of = [routers](const Packet& packet) { return index_of(packet.to()) - routers; };
  TimedPacket* const all = packets.data();
  const auto entrant = [=, this](size_t at) {
    return AccessLinks::Entrant{terminal_of(all[at].packet), fates_.bytes_of(all[at].packet), all[at].time};
  };
  const auto identity = [=, this](size_t at) {
    const Packet& packet = all[at].packet;
    const Identity& it = buffers_[packet.buffer()];
    return Passenger{it.born,
                     it.flow,
                     it.word,
                     packet.to(),
                     packet.course.hops(),
                     window_start + Nanos{packet.course.offset_ns()}};
  };
  const auto take =
      [ =, this, &epoch ](size_t at, std::optional<Booking> booking) __attribute__((always_inline)) {
    Packet packet = std::move(all[at].packet);
    if (!booking || booking->fate != Fate::kDelivered || booking->arrival > slot_end) [[unlikely]] {
      watch(epoch, terminal_of(packet));
      if (!booking) return fates_.set_aside(std::move(packet));
      const RunTime reached = window_start + Nanos{packet.course.offset_ns()};
      if (booking->fate != Fate::kDelivered)
        return fates_.drop(std::move(packet), reached, booking->fate, Detail::kNone);
    }
    packet.course.count_hop();
    deliveries_.add(std::move(packet), booking->arrival);
  };
  links_.book_all(cursor_, epoch, packets.size(), entrant, identity, take);
}

// Returns the others.
std::span<TimedPacket> Downlinks::hold_for_new_links(std::span<TimedPacket> packets, const Epoch& epoch,
                                                     RunTime window_start) {
  size_t others = 0;
  for (TimedPacket& one : packets) {
    const bool is_new = epoch.slot->linked_since[network_.terminal_of(one.packet.to())] == index_of(epoch.id);
    (is_new ? held_.append() : packets[others++]) = std::move(one);
  }
  if (others < packets.size()) held_windows_.push_back({window_start, packets.size() - others});
  return packets.first(others);
}

// Only a satellite that has sunk further during the drain could land a packet sooner than least_delay_.
void Downlinks::book_held(const Epoch& epoch) {
  const RunTime soonest = epoch.slot->start + least_delay_;
  std::span<TimedPacket> left{held_};
  for (const auto& [start, count] : held_windows_) {
    const std::span<TimedPacket> packets = left.first(count);
    left = left.subspan(count);
    stale_.clear();
    for (const TimedPacket& one : packets) {
      prefetch(one.packet);
      stale_.append() = network_.terminal_of(one.packet.to());
    }
    links_.refresh_all(epoch, stale_);
    for (const uint32_t terminal : stale_)
      links_.inherit(epoch, terminal, {.last_arrival = soonest - Nanos{1}});
    book(packets, epoch, start);
  }
  held_.clear();
  held_windows_.clear();
}

void Downlinks::end_copies(std::span<TimedPacket> packets, const Slot& slot) {
  for (TimedPacket& one : follow_terminals(packets, slot)) fates_.buffers().give_back(std::move(one.packet));
}

void Downlinks::book_all(std::span<TimedPacket> packets, const Epoch& epoch, RunTime window_start) {
  if (window_start < epoch.slot->start + handoff_time_ && epoch.slot->number > 0) [[unlikely]] {
    packets = hold_for_new_links(packets, epoch, window_start);
  } else {
    if (awaits_handoffs_) [[unlikely]]
      take_handoffs(epoch);
    if (!held_windows_.empty()) [[unlikely]]
      book_held(epoch);
  }
  book(packets, epoch, window_start);
  // No worker leaves a slot before all have finished it, and by now all have handed their links off.
  if (dispatcher_.worker() == 0 && window_start > epoch.slot->start + PeerLookahead::kLongest)
    links_.forget_some(*epoch.slot, setup_.host, window_start);
}

}  // namespace skein

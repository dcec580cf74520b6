#pragma once

#include <utility>
#include <vector>

#include "base/huge_array.hh"
#include "dataplane/packet/buffer_pool.hh"
#include "model/link/access_link.hh"

namespace skein {

// One direction of every synthetic terminal's link. A terminal's delay and rate are worked out on its first
// packet in each epoch. One thread at a time may use any one terminal.
//
// A terminal's state is kept on its satellite's host, and a handover can change that. The old and the new
// link together must not exceed the terminal's rate, though the new host lacks the old state. Every host
// books the uplinks that can be busy: see share_with_all_hosts(). A downlink sends nothing once it is
// replaced: its queue moves to the new satellite, as packets.
class AccessLinks {
 public:
  // A packet reaches the new satellite no sooner than this after it reached the old one, so any host can be
  // told in time.
  static constexpr Nanos kLeastMoveTime = std::chrono::milliseconds{10};

  struct Outcome : Booking {
    NodeId moves_to = kNoNode;  // If set, the packet is not sent, but is at this satellite at `arrival`.
  };

  AccessLinks(const Network& network, Direction direction);

  // The terminal's queue is to carry on through handovers. Every host must then book all its packets.
  // It starts empty, since only one host knows what it held.
  void share_with_all_hosts(uint32_t terminal) {
    if (std::exchange(is_shared_[terminal], 1) == 0) links_[terminal] = {};
  }
  bool is_shared(uint32_t terminal) const { return is_shared_[terminal] != 0; }

  [[gnu::always_inline]] void prefetch(uint32_t terminal) const { __builtin_prefetch(&links_[terminal], 1); }
  bool is_fresh(const Epoch& epoch, uint32_t terminal) const {
    return links_[terminal].epoch_after == index_of(epoch.id) + 1;
  }
  // What book() reads besides, unless the link is fresh.
  [[gnu::always_inline]] void prefetch_geometry(const Epoch& epoch, uint32_t terminal) const {
    __builtin_prefetch(&network_.terminal_site(terminal).position);
    __builtin_prefetch(&network_.terminal_site(terminal).up.z);
    __builtin_prefetch(&epoch.slot->satellite_of[terminal]);
    __builtin_prefetch(&epoch.slot->linked_since[terminal]);
  }

  // Works out the link's delay and rate in this epoch. book() does so if it must.
  void refresh(const Epoch& epoch, uint32_t terminal);

  // For a change that replaces the calendar `before` at `now`: see LinkOutlook::retimed(). Call it once.
  void retime(EpochCursor& cursor, uint32_t terminal, RunTime now, const Calendar& before);
  LinkQueue& queue_of(uint32_t terminal) { return links_[terminal].queue; }

  // Books a packet that enters the terminal's link at `enters`. Requires that the terminal has a satellite.
  // For a downlink, `reached` is when the packet reached that.
  [[gnu::always_inline]] Outcome book(EpochCursor& cursor, const Epoch& epoch, uint32_t terminal,
                                      const Identity& packet, uint32_t bytes, RunTime enters,
                                      RunTime reached = {}) {
    State& link = links_[terminal];
    if (!is_fresh(epoch, terminal)) refresh(epoch, terminal);
    TickTime busy_until = link.queue.busy_until;
    const bool may_be_full = link.limiter.is_full(busy_until, enters);
    const RunTime leaves = from_ticks(link.limiter.charge(busy_until, enters, bytes));
    if (!link.is_plain || may_be_full || leaves >= link.limiter.until || leaves >= epoch.slot->end)
        [[unlikely]]
      return book_with_care(cursor, *epoch.slot, terminal, packet, bytes, reached, enters);
    link.queue.busy_until = busy_until;
    return {{Fate::kDelivered, link.queue.book_arrival(leaves + link.delay)}};
  }

 private:
  struct alignas(64) State {
    LinkQueue queue;
    Limiter limiter;
    Nanos delay{0};
    uint32_t epoch_after = 0;  // One more than the number of its epoch, so that zeros mean never used.
    bool is_plain = false;     // It has no loss, jitter or outage in that epoch.
    bool was_cut = false;      // Its link's end will cut its queue.
  };
  static_assert(sizeof(State) == 64);

  Outcome book_with_care(EpochCursor& cursor, const Slot& slot, uint32_t terminal, const Identity& packet,
                         uint32_t bytes, RunTime reached, RunTime enters);

  const Network& network_;
  Direction direction_;
  HugeArray<State> links_;
  std::vector<uint8_t> is_shared_;  // Not bits: threads set their own terminals'.
};

}  // namespace skein

#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "base/huge_array.hh"
#include "model/link/access_link.hh"
#include "model/traffic/identity.hh"

namespace skein {

// One direction of every synthetic terminal's link. A terminal's delay and rate are worked out on its first
// packet in each epoch. One thread at a time may use any one terminal.
//
// A terminal's state is kept on its satellite's host, and a handover can change that. The old and the new
// link together must not exceed the terminal's rate, though the new host lacks the old state. Every host
// books the uplinks that can be busy: see share_with_all_hosts(). A downlink's state is handed off:
// see end_link() and inherit(). When the satellite itself changes host, see give_up() and take_over().
class AccessLinks {
 public:
  // What a downlink leaves to the one that replaces it.
  struct Remains {
    RunTime busy_until{}, last_arrival{};
    bool was_cut = false;
  };

  // All that a link remembers from one epoch to the next.
  struct Memory {
    LinkQueue queue;
    bool was_cut = false, outlasts_slot = false;
  };

  AccessLinks(const Network& network, Direction direction);

  // The terminal's queue is to carry on through handovers. Every host must then book all its packets.
  // It starts empty, since only one host knows what it held.
  void share_with_all_hosts(uint32_t terminal) {
    if (std::exchange(is_shared_[terminal], 1) == 0) links_[terminal] = {};
  }
  bool is_shared(uint32_t terminal) const {
    return direction_ == Direction::kUp && is_shared_[terminal] != 0;
  }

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
    if (direction_ == Direction::kUp) __builtin_prefetch(&is_shared_[terminal]);
  }
  // And what it reads once it has that.
  [[gnu::always_inline]] void prefetch_satellite(const Epoch& epoch, uint32_t terminal) const {
    if (const NodeId satellite = epoch.slot->satellite_of[terminal]; satellite != kNoNode)
      __builtin_prefetch(&epoch.positions[index_of(satellite)].y);
  }

  // Works out the link's delay and rate in this epoch. book() does so if it must.
  void refresh(const Epoch& epoch, uint32_t terminal);

  // For a change that replaces the calendar `before` at `now`: see LinkOutlook::retimed(). Call it once.
  void retime(EpochCursor& cursor, uint32_t terminal, RunTime now, const Calendar& before);
  LinkQueue& queue_of(uint32_t terminal) { return links_[terminal].queue; }

  // Books a packet that enters the terminal's link at `enters`. Requires that the terminal has a satellite.
  [[gnu::always_inline]] Booking book(EpochCursor& cursor, const Epoch& epoch, uint32_t terminal,
                                      const Identity& packet, uint32_t bytes, RunTime enters) {
    State& link = links_[terminal];
    if (!is_fresh(epoch, terminal)) refresh(epoch, terminal);
    TickTime busy_until = link.queue.busy_until;
    const bool may_be_full = link.limiter.is_full(busy_until, enters);
    const RunTime leaves = from_ticks(link.limiter.charge(busy_until, enters, bytes));
    if (!link.is_plain || may_be_full || leaves >= link.limiter.until || leaves >= epoch.slot->end)
        [[unlikely]]
      return book_with_care(cursor, *epoch.slot, terminal, packet, bytes, enters);
    link.queue.busy_until = busy_until;
    return {Fate::kDelivered, link.queue.book_arrival(leaves + link.delay)};
  }

  RunTime busy_until(uint32_t terminal) const { return from_ticks(links_[terminal].queue.busy_until); }
  // Whether the link has packets queued past the slot's end, or in the air for so long that a new link's
  // could overtake them. True only once until end_link().
  bool starts_to_outlast(const Slot& slot, uint32_t terminal, Nanos least_delay);
  // Whether end_link() has anything to do for a link that ends at `time`.
  bool has_remains(uint32_t terminal, RunTime time) const {
    const State& link = links_[terminal];
    return link.outlasts_slot || std::max(busy_until(terminal), link.queue.last_arrival) > time;
  }
  // For a terminal whose new link starts with `slot`, before that is used. It leaves the old link empty.
  Remains end_link(const Slot& slot, uint32_t terminal);
  // The terminal's link in this epoch is busy for at least that long.
  void inherit(const Epoch& epoch, uint32_t terminal, const Remains& remains);

  // For one of the slot's Moves::terminals, before the slot uses it. Empty if the new host needs nothing.
  std::optional<Memory> give_up(const Slot& slot, uint32_t terminal);
  void take_over(const Slot& slot, uint32_t terminal, const Memory& memory);
  // Whether starts_to_outlast() has been true of its link.
  bool has_outlasted(uint32_t terminal) const { return links_[terminal].outlasts_slot; }

 private:
  struct alignas(64) State {
    LinkQueue queue;
    Limiter limiter;
    Nanos delay{0};
    uint32_t epoch_after = 0;  // One more than the number of its epoch, so that zeros mean never used.
    bool is_plain = false;     // It has no loss, jitter or outage in that epoch.
    bool was_cut = false;      // Its link's end will cut its queue.
    bool outlasts_slot = false;
  };
  static_assert(sizeof(State) == 64);

  Booking book_with_care(EpochCursor& cursor, const Slot& slot, uint32_t terminal, const Identity& packet,
                         uint32_t bytes, RunTime enters);

  const Network& network_;
  Direction direction_;
  HugeArray<State> links_;
  std::vector<uint8_t> is_shared_;  // Not bits: threads set their own terminals'.
};

}  // namespace skein

#pragma once

#include <optional>
#include <span>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/huge_array.hh"
#include "base/random.hh"
#include "model/link/cut_packets.hh"
#include "model/link/logged_losses.hh"
#include "model/link/noise_lanes.hh"
#include "model/traffic/identity.hh"
#include "model/traffic/link_places.hh"
#include "model/traffic/long_queues.hh"

namespace skein {

struct GeometryLanes;

// Whether a sender has an uplink of its own, whose queue some handover leaves whole.
bool keeps_its_queue(const Network& network, NodeId sender);

// One direction of every synthetic terminal's link. A terminal's delay and rate are worked out on its first
// packet in each epoch. One thread at a time may use any one terminal.
//
// A terminal's state is kept on its satellite's host, and a handover can change that. The old and the new
// link together must not exceed the terminal's rate, so the state follows. An uplink's does that through
// release() and merge(): see busy_uplinks.hh. A downlink's passes to its next link, on another host through
// end_link() and inherit(). When its satellite itself changes host, see give_up() and take_over().
class AccessLinks {
 public:
  // What a downlink leaves to the one that replaces it.
  struct Remains {
    RunTime busy_until{}, last_arrival{};
    CutPackets cut;
    std::string long_queue;
  };

  // All that a link remembers from one epoch to the next.
  struct Memory {
    LinkQueue queue;
    CutPackets cut;
    bool outlasts_slot = false;
    std::string long_queue;
  };

  // A packet as it comes to a link.
  struct Entrant {
    uint32_t terminal = 0, bytes = 0;
    RunTime enters{};
  };

  // For one of so many hosts.
  AccessLinks(const Network& network, Direction direction, unsigned hosts = 1);

  // About how much memory both directions take on such a host.
  static double bytes_for(const Network& network, unsigned hosts);

  // For an uplink whose queue is to carry on through handovers. Any other has its queue cut by each.
  void keep_queue(uint32_t terminal) { keeps_queue_[terminal] = 1; }

  // In two stages, of which the first may be left out.
  [[gnu::always_inline]] void prefetch_place(uint32_t terminal) const { places_.prefetch(terminal); }
  [[gnu::always_inline]] void prefetch(uint32_t terminal) const { __builtin_prefetch(&state(terminal), 1); }
  bool is_fresh(const Epoch& epoch, uint32_t terminal) const {
    return state(terminal).epoch_after == index_of(epoch.id) + 1;
  }
  // What refreshing a link reads besides.
  [[gnu::always_inline]] void prefetch_geometry(const Epoch& epoch, uint32_t terminal) const {
    __builtin_prefetch(&network_.terminal_up(terminal).x);
    __builtin_prefetch(&network_.terminal_up(terminal).z);
    __builtin_prefetch(&epoch.slot->satellite_of[terminal]);
    __builtin_prefetch(&epoch.slot->linked_since[terminal]);
  }

  // Works out the delay and rate in this epoch of each link that is not fresh. The terminals may repeat, and
  // must have satellites.
  void refresh_all(const Epoch& epoch, std::span<const uint32_t> terminals);

  // Books `count` packets, whose links must be fresh. Each terminal's must be in order of time. For a
  // packet's position, `entrant` gives its Entrant and `identity` its Passenger, and `take` is then given
  // that position and its Booking, in order. It has none if the packet is now in long_queues().
  template <typename EntrantAt, typename IdentityAt, typename Take>
  [[gnu::always_inline]] void book_all(EpochCursor& cursor, const Epoch& epoch, size_t count,
                                       EntrantAt&& entrant, IdentityAt&& identity, Take&& take) {
    if (noise_.is_needed()) {
      for (size_t first = 0; first < count; first += NoiseLanes::kCount)
        book_noisy(cursor, epoch, first, std::min(NoiseLanes::kCount, count - first), entrant, identity,
                   take);
      return;
    }
    State* const links = links_.data();
    const TickTime until = quick_until(epoch);
    for (size_t at = 0; at < count; ++at) {
      const Entrant packet = entrant(at);
      State& link = links[places_.of(packet.terminal)];
      if (const TickTime passed = pass(cursor, epoch, link, packet, until); passed != kNeedsCare) [[likely]] {
        take(at, land(link, from_ticks(passed), packet.bytes));
      } else {
        take(at, book_with_care(cursor, epoch, entrant(at), identity(at)));
      }
    }
  }

  LongQueues& long_queues() { return long_queues_; }

  RunTime busy_until(uint32_t terminal) const { return from_ticks(state(terminal).queue.busy_until); }
  // Whether the link has packets queued past the slot's end, or in the air for so long that a new link's
  // could overtake them. True only once until the link ends.
  bool starts_to_outlast(const Slot& slot, uint32_t terminal, Nanos least_delay);
  // Whether end_link() has anything to do for a link that ends at `time`.
  bool has_remains(uint32_t terminal, RunTime time) const {
    const State& link = state(terminal);
    return link.outlasts_slot || (link.cares & kLongQueue) != 0 ||
           std::max(busy_until(terminal), link.queue.last_arrival) > time;
  }
  // For a terminal whose new link is on this host too. Its queue passes on as that is first used.
  void end_link_here(uint32_t terminal) { own(terminal).outlasts_slot = false; }
  // For one whose new link starts with `slot`, on another host. It leaves the old link empty.
  Remains end_link(const Slot& slot, uint32_t terminal);
  // The terminal's link in this epoch is busy for at least that long.
  void inherit(const Epoch& epoch, uint32_t terminal, const Remains& remains);

  // These four are for uplinks. Whether this host has any state of it.
  bool is_used(uint32_t terminal) const {
    return state(terminal).epoch_after != 0 ||
           (idle_since_.size() != 0 && idle_since_[terminal] != TickTime{});
  }
  // Whether a packet that comes from `time` on could tell it from an unused link, other than by its tokens.
  bool is_busy_at(uint32_t terminal, RunTime time, Nanos least_delay) const {
    const State& link = state(terminal);
    return link.queue.busy_until > time || link.queue.last_arrival >= time + least_delay ||
           (link.cares & (kCut | kLongQueue)) != 0;
  }
  // Leaves it unused. Empty if its link in this slot starts afresh.
  std::optional<Memory> release(const Slot& slot, uint32_t terminal);
  // Adds what release() gave for the slot that starts with epoch `since`, which is `slot` or an earlier one.
  // This host may have older state of it.
  void merge(const Slot& slot, uint32_t terminal, uint32_t since, const Memory& memory);

  // For a downlink among the slot's Moves::terminals, before the slot uses it. Empty if the new host needs
  // nothing.
  std::optional<Memory> give_up(const Slot& slot, uint32_t terminal);
  void take_over(const Slot& slot, uint32_t terminal, const Memory& memory);
  // Whether starts_to_outlast() has been true of its link.
  bool has_outlasted(uint32_t terminal) const { return state(terminal).outlasts_slot; }

  // Forgets a few idle links that are not this host's in the slot, so that their memory serves others. Call
  // it often, at times when every thread is in that slot and none uses those links.
  void forget_some(const Slot& slot, HostId host, RunTime now);
  // The most links that have had memory at a time, if not all have.
  uint32_t most_kept() const { return places_.most_lent(); }

  // For vector code, which may do what pass() does with a link that has no noise and no cares.
  struct alignas(64) State {
    LinkQueue queue;
    Limiter limiter;
    uint32_t delay_ns = 0;     // Or kLong.
    uint32_t outage_ns = 0;    // With kOutage: from the epoch's start to its end, or kLong.
    uint32_t epoch_after = 0;  // One more than the number of its epoch, so that zeros mean never used.
    uint16_t group = 0;
    uint8_t cares = 0;
    bool outlasts_slot = false;
  };
  static_assert(sizeof(State) == 64 && kMaxTerminalGroups <= UINT16_MAX);

  [[gnu::always_inline]] const State& state(uint32_t terminal) const { return links_[places_.of(terminal)]; }
  // If so, refreshing a link may move its state.
  bool lends_places() const { return places_.lends(); }
  bool has_noise() const { return noise_.is_needed(); }
  // A packet that leaves before this meets neither its slot's end nor a change, nor any limit on its wait.
  TickTime quick_until(const Epoch& epoch) const {
    return std::min({epoch.slot->end, LongQueue::sure_until(epoch), epoch.start + kLongestQueueWait,
                     logged_losses_.next_after(epoch.start)}) -
           Nanos{1};
  }

 private:
  // What keeps a link's packets from the quick way.
  enum Care : uint8_t {
    kOutage = 1,      // Its next packet may come before an outage ends.
    kLooksPast = 2,   // Its limiter is the one that follows that outage.
    kUnusual = 4,     // By an event's loss, an obstruction, a delay of kLong, or tokens of another rate.
    kCut = 8,         // Its entry of `cut_from_` counts.
    kPutOff = 16,     // A packet of the present block awaits book_with_care(), so those after it must too.
    kBatches = 32,    // With kCut: it is in `batches_`.
    kLongQueue = 64,  // It may have one, which may have altered its queue.
  };

  static constexpr TickTime kNeedsCare = TickTime::min();
  // A span that does not fit in a State, and must be worked out again.
  static constexpr uint32_t kLong = UINT32_MAX;

  static uint32_t short_ns(Nanos span) {
    return static_cast<uint32_t>(std::min<int64_t>(span.count(), kLong));
  }
  static void set_delay(State& link, Nanos delay) {
    link.delay_ns = short_ns(delay);
    if (link.delay_ns == kLong) link.cares |= kUnusual;
  }

  // When the packet leaves its queue. Or else kNeedsCare, and it has not been charged for.
  [[gnu::always_inline]] TickTime pass(EpochCursor& cursor, const Epoch& epoch, State& link, Entrant packet,
                                       TickTime until) {
    if (link.cares != 0) [[unlikely]]
      return pass_by_outage(cursor, epoch, packet);
    TickTime busy_until = link.queue.busy_until;
    if (link.limiter.is_full(busy_until, packet.enters)) [[unlikely]]
      return kNeedsCare;
    const TickTime passed = link.limiter.charge(busy_until, packet.enters, packet.bytes);
    if (passed >= link.limiter.until || passed >= until) [[unlikely]]
      return kNeedsCare;
    link.queue.busy_until = busy_until;
    return passed;
  }
  [[gnu::always_inline]] Booking land(State& link, RunTime leaves, uint32_t bytes) const {
    const RunTime arrival = leaves + Nanos{link.delay_ns};
    const bool may_tie =
        arrival <= link.queue.last_arrival && link.limiter.time_for(bytes) < ties_under(network_.scenario());
    return {Fate::kDelivered, link.queue.book_arrival(arrival, may_tie)};
  }
  TickTime pass_by_outage(EpochCursor& cursor, const Epoch& epoch, Entrant packet);

  // Noise depends on when a packet leaves, and its arrival on the noise. So a block of packets passes its
  // queues, has its noise drawn, and then lands.
  template <typename EntrantAt, typename IdentityAt, typename Take>
  void book_noisy(EpochCursor& cursor, const Epoch& epoch, size_t first, size_t count, EntrantAt& entrant,
                  IdentityAt& identity, Take& take) {
    State* const links = links_.data();
    const NoiseLanes::Settings* const groups = noise_.groups.data();
    const TickTime until = quick_until(epoch);
    NoiseLanes lanes;
    std::array<State*, NoiseLanes::kCount> of_lane;
    uint64_t put_off = 0;
    for (size_t lane = 0; lane < count; ++lane) {
      const Entrant packet = entrant(first + lane);
      State& link = links[places_.of(packet.terminal)];
      of_lane[lane] = &link;
      TickTime passed = pass(cursor, epoch, link, packet, until);
      if (passed == kNeedsCare) [[unlikely]] {
        link.cares |= kPutOff;
        put_off |= uint64_t{1} << lane;
        passed = {};
      }
      lanes.set(lane, network_.draw_key(packet.terminal, link.group), groups[link.group], from_ticks(passed));
    }
    if (noise_.loses_packets) {
      for (size_t lane = 0; lane < count; ++lane)
        lanes.set_packet(lane, groups[of_lane[lane]->group], key_for(identity(first + lane)));
    }
    lanes.draw(noise_, count);
    for (size_t lane = 0; lane < count; ++lane) {
      State& link = *of_lane[lane];
      const size_t at = first + lane;
      const Nanos added{lanes.added[lane]};
      if ((put_off >> lane & 1) != 0) [[unlikely]] {
        link.cares &= ~kPutOff;
        take(at, book_with_care(cursor, epoch, entrant(at), identity(at)));
      } else if (added == NoiseLanes::kLost) [[unlikely]] {
        take(at, Booking{Fate::kNoLink, {}, Detail::kLoss});
      } else {
        take(at, land(link, run_time(lanes.leaves[lane]) + added, entrant(at).bytes));
      }
    }
  }

  void refresh_group(const Epoch& epoch, uint32_t group, std::span<const uint32_t> terminals);
  void apply_events(const Epoch& epoch, const GeometryLanes& lanes, std::span<const uint32_t> terminals);
  void note_obstructions(const Epoch& epoch, std::span<const uint32_t> terminals);
  void note_older_tokens(const Epoch& epoch, std::span<const uint32_t> terminals);
  // For terminals that may have no place yet.
  void give_places(std::span<const uint32_t> terminals);
  State& own(uint32_t terminal);
  bool may_forget(const Slot& slot, uint32_t terminal, RunTime now) const;
  QueueMemory take_memory(uint32_t terminal) { return {state(terminal).queue, take_cut(terminal)}; }
  void set_memory(uint32_t terminal, QueueMemory memory);
  std::string hand_on_long_queue(uint32_t terminal);
  void take_on_long_queue(uint32_t terminal, std::string_view bytes);
  void start_link(uint32_t terminal, uint32_t linked_since);
  static uint64_t key_for(const Passenger& packet) { return key_of(packet.flow, to_ns(packet.born)); }
  // It leaves the link with none.
  CutPackets take_cut(uint32_t terminal);
  void set_cut(uint32_t terminal, CutPackets cut);
  void add_cut(uint32_t terminal, const CutPackets& more);
  std::optional<Booking> book_with_care(EpochCursor& cursor, const Epoch& epoch, Entrant packet,
                                        const Passenger& passenger);
  AccessRoute route_of(const Epoch& epoch, uint32_t terminal) const;
  // With its shelf locked. Brings it into the epoch, and the link's state up to date with it. Null if it is
  // empty.
  LongQueue* meet_long_queue(EpochCursor& cursor, const Epoch& epoch, uint32_t terminal);
  bool keeps_queue(uint32_t terminal) const {
    return direction_ == Direction::kUp && keeps_queue_[terminal] != 0;
  }

  const Network& network_;
  Direction direction_;
  const LoggedLosses logged_losses_{network_};
  NoiseLanes::Plan noise_;
  // These two are by place. A State has no room for its CutPackets, and few need any.
  HugeArray<State> links_;
  HugeArray<RunTime> cut_from_;
  std::vector<uint8_t> keeps_queue_;
  // For an uplink that is forgotten, when it was last busy, or zero. That tells its tokens, if a change gives
  // it a burst.
  HugeArray<TickTime> idle_since_;
  LinkPlaces places_;
  LongQueues long_queues_;
  BriefMutex batches_mutex_;
  std::unordered_map<uint32_t, std::vector<CutPackets::Batch>>
      batches_;  // By terminal. Their bytes are whole.
};

}  // namespace skein

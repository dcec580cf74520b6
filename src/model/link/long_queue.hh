#pragma once

#include <deque>
#include <string>

#include "base/random.hh"
#include "model/link/cut_packets.hh"

namespace skein {

// What a terminal's tail-drop queue remembers of the packets that it has taken.
struct QueueMemory {
  // For a link that starts then. It is busy until the old one has sent each packet that was not cut, such as
  // those that were timed before the handover was known. It has no tokens, unless it keeps its whole queue.
  void start_link(RunTime start, Direction direction, bool uplink_keeps_queue);
  // What a downlink leaves to the one that starts then.
  void end_link(RunTime start);
  // For a packet that `link` has just been charged for, from `turn`.
  Booking cross(AccessLink& link, TickTime turn, RunTime leaves, uint64_t key, double bytes);

  LinkQueue queue;
  CutPackets cut;
};

// A synthetic packet that has no buffer while a LongQueue has it.
struct Passenger {
  RunTime born{};
  uint32_t flow = 0, word = 0;
  NodeId to{};
  uint32_t hops = 0;
  RunTime reached{};  // The link's near end.
};

// The packets of one synthetic terminal's queue that leave so late that a change may still come before them.
// Each is timed as it joins, as any other is, but is let go only kChangeReach before the epoch in which it
// leaves. They are timed again when a change becomes known, as if that had been planned: see
// Calendar::retimings().
class LongQueue {
 public:
  struct Entry {
    // Sets its times. `charge` gives when the link has sent what is `left` of it. False if that refuses it.
    template <typename Charge>
    bool time(AccessLink& link, QueueMemory& memory, double left, Charge&& charge) {
      if (!memory.cut.empty()) memory.cut.make_way(link, memory.queue, enters);
      const TickTime busy_until = memory.queue.busy_until;
      arrival_before = memory.queue.last_arrival;
      cut_before = memory.cut.from;
      const std::optional<TickTime> sent = charge();
      turn = sent ? link.began() : busy_until;
      takes_link_until = leaves = from_ticks(sent.value_or(busy_until));
      const uint64_t key = key_of(passenger.flow, to_ns(passenger.born));
      booking = sent ? memory.cross(link, busy_until, leaves, key, left) : Booking{Fate::kQueueFull};
      if (link.was_cut()) takes_link_until = link.cut_time();
      cut_after = memory.cut.from;
      waits_in_vain = false;
      return sent.has_value();
    }
    // For one that had room, and that time() has refused. False if it does not stay in the queue.
    bool wait_in_vain(AccessLink& link);

    Passenger passenger;
    uint32_t bytes = 0, linked_since = 0;
    NodeId bound_for = kNoNode;  // With in_flight = drop: the satellite of its destination.
    uint8_t worker = 0;          // Of its satellite.
    bool is_here = true;         // Or else another host has the packet, and it only takes its turn here.
    RunTime enters{};
    AccessRoute route;

    // As it was last timed.
    Booking booking;
    bool waits_in_vain = false;            // See AccessLink::end_of_wait().
    bool has_begun = false;                // The link is sending it, and `turn` has moved on.
    RunTime leaves{}, takes_link_until{};  // The second is sooner if its link is cut, or it waits in vain.
    TickTime turn{};
    RunTime cut_after{};  // What it left of CutPackets::from.
    RunTime arrival_before{},
        cut_before{};  // What it found of the link's last arrival, and of CutPackets::from.
  };

  // No change that is yet to be known in this epoch can alter a packet that leaves before this.
  static RunTime sure_until(const Epoch& epoch) { return epoch.end + kChangeReach; }

  LongQueue(uint32_t terminal, Direction direction, bool keeps_queue, const Epoch& epoch)
      : terminal_(terminal), direction_(direction), keeps_queue_(keeps_queue), known_until_(epoch.end) {}

  // For a packet that has just been timed, and has left the queue so.
  void add(EpochCursor& cursor, const Entry& entry, const QueueMemory& memory);
  // For when a new packet has passed those that a cut will take.
  void note_passing(std::vector<Entry>& let_go);
  // Brings it into the epoch, in which the cursor must stand. It may skip kSkip of epochs, with the same
  // answers.
  void advance(EpochCursor& cursor, const Epoch& epoch, std::vector<Entry>& let_go);
  // If a change has altered the queue since this was last asked: what a packet finds on that link.
  std::optional<QueueMemory> take_altered(const Network& network, uint32_t linked_since);

  uint32_t terminal() const { return terminal_; }
  bool empty() const { return entries_.empty(); }
  bool is_altered() const { return is_altered_; }
  bool has_packets() const { return !empty() && entries_.back().is_here; }

  // For the queue's next host, which gets none of the packets.
  std::string save() const;
  static std::optional<LongQueue> restore(std::string_view bytes);

  static constexpr Nanos kSkip = std::chrono::milliseconds{150};

 private:
  LongQueue() = default;

  void move_on(EpochCursor& cursor, RunTime known_until, std::vector<Entry>& let_go);
  void let_first_go(std::vector<Entry>& let_go);
  bool is_sure(RunTime time) const { return time < known_until_ + kChangeReach; }
  void keep_room(Entry& entry, AccessLink& link, double left);
  void send_first(EpochCursor& cursor, RunTime since);
  void time_again(EpochCursor& cursor);
  void follow_link(const Network& network, uint32_t linked_since);
  // No rate before this matters any more.
  RunTime now() const { return known_until_ + kSkip; }

  uint32_t terminal_ = 0;
  Direction direction_{};
  bool keeps_queue_ = false, is_altered_ = false;
  RunTime known_until_{};  // It has met every change that is known before this.
  std::deque<Entry> entries_;
  double first_left_ = 0;  // The first packet's bytes from its `turn` on.
  QueueMemory after_last_;
  uint32_t linked_since_ = 0;  // Of `after_last_`.
};

}  // namespace skein

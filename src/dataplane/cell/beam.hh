#pragma once

#include <map>
#include <queue>
#include <vector>

#include "dataplane/cell/member_queue.hh"
#include "dataplane/cell/traced_pace.hh"
#include "dataplane/queue/endpoint_hop.hh"
#include "dataplane/queue/queue_watch.hh"
#include "model/traffic/identity.hh"

namespace skein {

// Hears what becomes of the packets that a Beam is offered.
class BeamObserver {
 public:
  // A real packet is then at packet.node.
  virtual void lose(Direction direction, CellPacket packet, RunTime time, Fate fate, Detail detail) = 0;
  // It has crossed its member's link, to or from packet.route.satellite.
  virtual void land(Direction direction, CellPacket packet, RunTime arrival) = 0;
  // The last packet that an endpoint had waiting at an epoch's start has gone, `backlog` later. Going up,
  // `link` has only the epoch and the endpoint.
  virtual void sample(Direction direction, const LinkSample& link, Nanos backlog) = 0;

 protected:
  ~BeamObserver() = default;
};

// One direction of a cell: a queue for each member, and the scheduler that serves them. A managed `fifo` cell
// has one queue in front of those, from which it takes a packet whenever no member is ready.
// src/model/README.md has the rules. It times nothing past the epoch that it is in, so a live change meets
// every packet as a planned event does.
//
//   offer() ─► its member's queue ─► a turn of the cell, at the cell's rate ─┬─► it leaves,
//                                 └► its member's own link, at that rate ────┘   once both are done
//
// beam.cc has its events, epochs and accounts, beam_admission.cc decides who finds room, and beam_turns.cc
// who is sent next.
class Beam {
 public:
  struct Context {
    const Network& network;
    const Demand& demand;
    EpochCursor& cursor;
    Recorder& recorder;
    BeamObserver& observer;
    std::pmr::memory_resource& memory;
    Nanos least_delay{0};
  };

  // It starts with the epoch that holds `start`.
  Beam(const Context& context, uint32_t cell, Direction direction, RunTime start);

  // Packets may be offered in any order, until the beam has run to their times.
  // It reaches its link at packet->reached, and joins the queue at packet->time.
  void offer(RealHandle packet);
  void offer(Packet packet, const Identity& identity, uint32_t terminal, uint32_t bytes, RunTime joins);

  // Does all that happens before `end`.
  void run_until(RunTime end) {
    if (idle_until_ < end) run_events(end);
  }

  // Shows each synthetic packet.
  void show_all(const std::function<void(const Packet&)>& look) const;
  // Records the present epoch, when no other will follow.
  void finish();

 private:
  // With one more than is on its link, a slow member's link never waits for a turn among packets of its size.
  static constexpr int64_t kUsualSending = 2;

  struct Arrival {
    RunTime time{};
    uint64_t number = 0;  // A synthetic packet's flow. Real ones go after them, by their ids.
    RunTime born{};
    uint32_t member = 0, bytes = 0;
    Packet synthetic;
    Label label;
    std::unique_ptr<Waiting> real;  // It has no satellite until it has reached its link.

    bool operator<(const Arrival& other) const {
      return std::tie(time, number, born) > std::tie(other.time, other.number, other.born);
    }
  };

  // What some members have waiting.
  struct Load {
    int64_t members = 0, bytes = 0, excused = 0;
    int64_t reach = 0;                                     // The sum of their Member::reach.
    int64_t within_reach = 0, unexcused_within_reach = 0;  // Their bytes, up to each one's own reach.

    void add(const Load& other, int64_t sign);
  };

  struct Member {
    Member(const Context& context, uint32_t number, Direction direction);

    // Whether it has few enough packets sending to have another turn.
    bool needs_turn() const;
    // Those of `sending` that still count against its queue's limit.
    int64_t early_packets() const;
    int64_t early_bytes() const;
    // For how long in all it has been ready for a turn.
    Nanos waited_by(RunTime now) const { return waited + (is_ready ? now - ready_since : Nanos{0}); }
    void stand_down(RunTime now);

    uint32_t terminal;
    MemberQueue queue;
    CellPackets sending;  // Those that have had their turns. The first is on its link.
    int64_t sending_bytes = 0;
    double lead_bytes = 0;      // What its link may send before its next turn, as judged at its last.
    int64_t reach = INT32_MAX;  // What its link can take within the cell's `queue`, judged then too.
    LinkQueue link;
    int64_t served = 0;   // In bytes, counted on from the cell's `round_` if it has been idle.
    int64_t excused = 0;  // The bytes of its backlog that an outage left, and that count against no wait.
    RunTime wakes = kNever;
    bool is_timed = false;  // It is in `expiries_`.
    bool was_out = false;   // An outage has kept its packets from the shared queue.
    bool is_ready = false;  // For a turn.
    int64_t rank = 0;       // Among those that are.
    Load load;              // As it stands in the beam's sums.
    RunTime ready_since{};
    Nanos waited{0};  // Until `ready_since`.
    // Of the last packet that had a turn: its wait for the cell, and its whole time in the queue.
    Nanos last_wait{0}, last_stay{0};
    RunTime spared_before{};  // Packets that joined before this met an outage, or what one left.
    std::unique_ptr<EndpointHop> hop;
    std::unique_ptr<Cohorts<LinkSample>> samples;  // Like `hop`, only an endpoint has them.
    std::unique_ptr<QueueWatch> watch;

    // Its link in the epoch that ends then.
    RunTime known_until{};
    Limiter limiter;                   // Under a trace it has the mean rate of the whole run,
    std::unique_ptr<TracedPace> pace;  // and this is set.
    QueueLimit limit;
    AccessRoute route;
    Nanos added_delay{0};
  };

  // The least first, and then the member that the cell lists first.
  template <typename Key>
  using Line =
      std::priority_queue<std::pair<Key, uint32_t>, std::vector<std::pair<Key, uint32_t>>, std::greater<>>;

  uint32_t member_of(uint32_t terminal) const;
  void add(Arrival arrival);
  void run_events(RunTime end);
  void begin_epoch();
  void begin_slot();
  void begin_rows();
  void manage();
  void sample_links();
  Member& meet(uint32_t number);
  AccessLink link_of(const Member& member, const AccessRoute& route) const;
  Detail why_cut(const Member& member, const Waiting& waiting) const;
  bool is_hopeless(const Member& member, RunTime joined) const;
  bool ends_with_slot(const Member& member, Waiting& waiting, RunTime joined) const;
  void end_with_slot(const Member& member, CellPacket packet);
  void expire();

  void arrive(Arrival arrival);
  void admit(CellPacket packet);
  std::optional<Detail> refusal(const Member& member, const CellPacket& packet) const;
  const Load& rivals_of(const Member& member) const;
  double most_before_turn(const Member& member, bool with_excused) const;
  double bytes_before_turn(const Member& member, bool with_excused) const;
  Nanos longest_wait(const Member& member, uint32_t bytes) const;
  bool is_within_a_turn(const Member& member, uint32_t bytes) const;
  bool has_turn_to_give();
  void give_turn();
  void count_turn(uint32_t number, const CellPacket& packet);
  bool ends_wait(Member& member, const CellPacket& packet);
  double reach_of(Member& member) const;
  double note_turn(uint32_t number, uint32_t bytes);
  void send(uint32_t number);
  void put_on_link(Member& member, CellPacket& packet) const;
  void wait_out_gap(Member& member, const CellPacket& packet) const;
  void leave(Member& member, CellPacket packet);
  void enrol(uint32_t number);
  int64_t& served_of(uint32_t number, uint8_t dscp);
  int64_t rank_of(uint32_t number);
  bool has_priorities() const { return management_.discipline == Discipline::kPriority; }

  void share(CellPacket packet);
  void drop_shared(CellPacket packet);
  void deal_next();
  void deal(CellPacket packet);
  void share_backlog(Member& member);

  void lose(const Member& member, CellPacket packet, Fate fate, Detail detail);
  void time_out(const Member& member, CellPacket packet, Detail detail);
  void turn_away(const Member& member, CellPacket packet, Fate fate, Detail detail);
  void overflow_all(const Member& member, Detail detail);
  // Each packet that is counted in is counted out when it leaves or is lost.
  void count_in(const Member& member, const CellPacket& packet);
  void count_out(const Member& member, RunTime joined, std::optional<Detail> overflowed);
  void write_sample(const LinkSample& link, RunTime start) const;

  const Context context_;
  const uint32_t cell_;
  const Direction direction_;
  const bool is_fair_, sends_what_it_begins_;
  std::vector<Member> members_;
  std::vector<std::pair<uint32_t, uint32_t>>
      by_terminal_;  // The first of each run of terminals, and its member.

  RunTime now_{}, epoch_end_{};
  RunTime idle_until_{};  // Nothing happens before this.
  const Epoch* epoch_ = nullptr;
  Limiter limiter_;
  TickTime free_at_ = Limiter::kIdle;
  int64_t round_ = 0;  // What the member that had the last turn had been served before it.
  // The largest packet that has had a turn, whose it was, and the largest of any other member's.
  uint32_t largest_ = 0, sent_largest_ = 0, next_largest_ = 0;
  std::vector<Arrival> arrivals_;  // A heap.
  Line<RunTime> alarms_;           // Some are outdated.
  Line<RunTime> expiries_;         // No packet of a tail-drop queue has waited too long before its time here.
  Line<int64_t> ready_;            // Some are outdated, under a discipline.
  Management management_;
  std::unique_ptr<ManagedQueue<CellPacket>> shared_;
  // Under `priority`, Member::served and `round_` for each DSCP but 0.
  std::map<std::pair<uint8_t, uint32_t>, int64_t> served_by_dscp_;
  std::map<uint8_t, int64_t> round_by_dscp_;
  Load all_load_, ready_load_;
  CellPackets dropped_;
  RunTime slowed_at_{};  // When the cell's rate last fell.
  std::unique_ptr<QueueWatch> watch_;
};

}  // namespace skein

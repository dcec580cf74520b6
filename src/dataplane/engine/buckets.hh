#pragma once

#include <array>
#include <functional>
#include <span>
#include <vector>

#include "dataplane/engine/load_store.hh"
#include "dataplane/engine/router_counts.hh"
#include "dataplane/engine/watch_store.hh"
#include "dataplane/exchange/engine_setup.hh"
#include "dataplane/packet/packet.hh"
#include "model/link/access_link.hh"
#include "model/link/logged_losses.hh"
#include "model/placement/placement.hh"
#include "model/traffic/access_links.hh"

namespace skein {

struct LinkState;

// A bucket's `busy_until` while its RouterQueue has packets. Every packet then seems to have a longer wait
// than kAnyWait, and none that is true is as long.
inline constexpr Ticks kAnyWait{int64_t{1} << 60};
inline constexpr TickTime kBarred = TickTime::max() - kAnyWait;

// The longest wait with which a packet goes straight into its bucket, and not to a RouterQueue. CoDel does
// nothing to one that waits less than its target. The others leave a network card's ring alone, which keeps
// most hops of a fast link plain.
constexpr Ticks longest_pass(const Management& management, const Limiter& limiter) {
  constexpr Nanos kRing = std::chrono::microseconds{20};
  if (management.discipline == Discipline::kTailDrop) return kAnyWait;
  return std::min<Ticks>(management.discipline == Discipline::kCodel ? management.target - Nanos{1} : kRing,
                         limiter.queue);
}

// Plain hops keep the settings that most satellites share in registers. A gateway has no bucket of its own.
struct alignas(32) RouterState {
  static constexpr uint64_t kOnePacket = uint64_t{1} << 38;
  static constexpr uint64_t kNeedsCare = uint64_t{1} << 63, kMostPackets = kNeedsCare / kOnePacket - 1;

  bool needs_care() const { return (counts & kNeedsCare) != 0; }
  bool lets_pass(TickTime reached) const { return busy_until - reached <= longest_pass; }

  TickTime busy_until = Limiter::kIdle;
  // Packets times kOnePacket, plus bytes, since it was last added to the RouterCounts. It has kNeedsCare
  // until the router's first packet in an epoch, so that an idle one costs nothing, and for as long as its
  // settings are not the usual ones.
  uint64_t counts = kNeedsCare;
  const LinkState* links = nullptr;  // Its first in this slot, if the worker may use it.
  Ticks longest_pass = kAnyWait;
};

// Where a link leads, as its worker sees it.
enum class Exit : uint32_t {
  kHome,  // To a satellite of the same worker.
  kAway,  // To one of another worker or host.
  kGateway,
  kDestination,  // No link's: the gateway is the packet's own.
  kDown,         // To the packet's terminal.
  kEnded,        // No link's: the packet has gone the careful way.
};

// What a hop does to a packet, in one word.
struct FarEnd {
  static constexpr int kExitAt = 24, kDelayAt = 32;

  FarEnd() = default;
  FarEnd(Exit way, NodeId node = {})
      : node_and_exit(index_of(node) | index_of(way) << kExitAt) {}  // NOLINT: implicit.
  Exit exit() const { return Exit{node_and_exit >> kExitAt}; }
  NodeId node() const { return NodeId{node_and_exit & ((1U << kExitAt) - 1)}; }

  uint32_t node_and_exit = 0, delay_ns = 0;
};

// Plain hops read it as pairs of words.
struct alignas(64) LinkState {
  static constexpr TickTime kNoPlainHops{Ticks{-1}};

  bool lets_pass(TickTime enters) const { return queue.busy_until - enters <= longest_pass; }

  LinkQueue queue;
  double ticks_per_byte = 0;
  Ticks longest_wait{0};          // Of a plain hop.
  TickTime until = kNoPlainHops;  // Of its limiter, or before the link itself may end.
  FarEnd far_end;
  Ticks burst{0};
  Ticks longest_pass = kAnyWait;
};
static_assert(sizeof(RouterState) == 32 && sizeof(LinkState) == 64);

// A gateway's uplink lives with the satellite that it reaches.
inline NodeId keeper_of_bucket(const Network& network, NodeId from, NodeId to) {
  return network.is_satellite(from) ? from : to;
}

// Every bucket between routers on one host. In any one slot each belongs to one worker: a satellite's own
// bucket, its links and the gateway uplinks that reach it. They change hands only between slots, when every
// worker has finished the old slot and none has run the new.
struct BucketStore {
  BucketStore(const Network& network, unsigned workers, unsigned front_slabs = 0);

  // Each worker has a state for every router, and copies a satellite's queue when it takes it over.
  std::vector<HugeArray<RouterState>> routers;
  std::vector<HugeArray<RouterCounts>> counts;  // Then, for each of the front's slabs, its real packets.
  // Links are numbered afresh in each slot, so even and odd slots have an array each.
  std::array<HugeArray<LinkState>, 2> links;
  uint32_t most_links = 0;
  LoadStore loads;
  WatchStore watches;
};

// One worker's buckets.
class Buckets {
 public:
  Buckets(const EngineSetup& setup, unsigned worker, BucketStore& store, EpochCursor& cursor);

  // Does a little of the work of adopting the next slot, which `first` starts. It must be settled. False once
  // none is left.
  bool prepare(const Epoch& first);
  // Epochs must come in order.
  void adopt(const Epoch& epoch);
  // No packet that reaches one of these buckets gets to another worker's sooner than this.
  Nanos lookahead() const { return lookahead_; }
  // The same in the epoch after this one, which must be settled. Empty if its slot is not yet prepared.
  std::optional<Nanos> lookahead_in(const Epoch& next);

  // Indexed by node.
  RouterState* routers() { return routers_; }
  LinkState& link(uint32_t number) { return links_[number]; }
  bool runs(const Slot& slot, NodeId satellite) const;
  // The bucket of every satellite that takes plain hops in this epoch, with their longest wait as its queue.
  Limiter plain_satellite() const;
  // In this epoch, of a link that it has or that has ended, or with `from` as `to` of a satellite's own
  // bucket.
  Limiter limiter_between(NodeId from, NodeId to) const;
  // Whether links usually have a burst. If not, one that an event gives a burst takes no plain hops.
  bool has_bursts() const { return has_bursts_; }
  // Sends the router's packets the careful way until it is next brought up to date.
  void take_care(NodeId router) { routers_[index_of(router)].counts |= RouterState::kNeedsCare; }

  void bring_up_to_date(NodeId router) {
    if ((refreshed_[index_of(router) / 64] >> index_of(router) % 64 & 1) == 0) refresh(router);
  }

  // When a packet leaves the router's own bucket, or nothing if that is full. The router must be up to date.
  std::optional<TickTime> pass_router(NodeId router, RunTime reached, Lump lump);
  // With Fate::kNoLink, `arrival` is when the link's end takes it.
  struct Outcome : Booking {
    bool stays = false;                       // It is not sent, but looks up its route again at `arrival`.
    RunTime leaves{};                         // The last time at which it is in the queue.
    Nanos delay{0}, by_event{0};              // The second is part of the first.
    std::optional<RunTime> arrival_before{};  // The link's last, if this one has booked another.
    // The turn of one that stays at a satellite. Its `arrival` is only when the antenna turns away, since a
    // change may yet alter how fast it is passed on.
    RunTime missed_turn = kNever;
  };
  // Takes it on through one of that router's links.
  Outcome pass_link(uint32_t link, TickTime enters, Lump lump);

  // The same for a link between satellites that has ended, and is sending the rest of its `queue`.
  Outcome pass_ended_link(const Link& link, LinkQueue& queue, TickTime enters, Lump lump);

  // The next time at which an order may cut a link between satellites.
  RunTime cut_by_order() const { return cut_by_order_; }
  const LoggedLosses& logged_losses() const { return logged_losses_; }
  // As a slot starts: how the slot before left one of its links.
  LinkQueue queue_left_by(uint32_t link) const {
    return store_.links[(epoch_->slot->number + 1) % 2][link].queue;
  }
  TickTime link_busy_until(uint32_t link) const { return links_[link].queue.busy_until; }

  RouterCounts& counts_of(NodeId router) { return store_.counts[worker_][index_of(router)]; }

  // Gives `look` each of its buckets that has had a packet in this epoch, or in the last, and is busy after
  // `time`: its router, its link or else kNoSuchLink, and until when. Unless it is empty, `only` has a
  // bit for each router to look at.
  void show_busy_after(TickTime time, std::span<const uint64_t> only,
                       const std::function<void(NodeId, uint32_t, TickTime)>& look) const;

  // When a packet that reaches the router then comes to its link, as far as the router's bucket tells.
  TickTime start_of_links(NodeId router, TickTime now) const {
    const TickTime busy_until = routers_[index_of(router)].busy_until;
    return busy_until == kBarred ? now : std::max(now, busy_until);
  }

  Ticks ties_under() const { return skein::ties_under(network_.scenario()); }
  double sample_weight() const { return sample_weight_; }
  // The most that a router's counts have room for.
  size_t most_hops() const { return most_hops_; }
  // Call it before so many hops.
  void make_room_to_count(size_t hops);
  // Otherwise a router's packets are counted when it is next refreshed.
  void count_all();
  // The same for those that have had packets in this epoch.
  void count_lately_used();
  // All that this worker has taken through that router's own bucket.
  LinkTally passed_by(NodeId router) const;
  LoadStore& loads() { return store_.loads; }
  WatchStore& watches() { return store_.watches; }
  unsigned worker() const { return worker_; }

 private:
  // A link, as a packet meets it in this epoch.
  struct Way {
    const Link& link;
    LinkQueue& queue;
    Nanos delay, by_event;
    double loss;
  };

  Limiter limiter_of(NodeId router) const;
  void prepare_link(const Epoch& first, uint32_t number);
  void copy_queue(const Slot& slot, uint32_t number);
  void copy_queues_in_use(const Slot& slot);
  void take_over(const Epoch& first);
  void refresh_busy_routers();
  void refresh(NodeId router);
  bool may_outlive_far_host(const Link& link, const Limiter& limiter) const;
  void outlast_slot(uint32_t link);
  Outcome pass_with_care(const Way& way, const Limiter& limiter, TickTime enters, Lump lump);
  Outcome send_over(const Way& way, RunTime leaves, Ticks on_link) const;
  bool is_usual(NodeId satellite) const;
  void count(uint32_t router);

  // A link whose packets may go to another worker next, and what they wait beyond its delay.
  struct BorderLink {
    uint32_t link = 0;
    uint32_t extra_ns = 0;
  };
  // What it will run in the next slot, as far as prepare() has got.
  struct Coming {
    uint32_t next_router = 0;
    std::vector<uint32_t> satellites, links;
    std::vector<BorderLink> border;
    std::vector<uint64_t> used;  // In the front: a bit for each router that has had packets meanwhile.
  };

  static Nanos least_delay(std::span<const BorderLink> border, const Epoch& epoch);

  const EngineSetup& setup_;
  const Network& network_;
  bool may_outlive_a_host_, is_front_;
  unsigned worker_;
  double sample_weight_;
  size_t most_hops_ = RouterState::kMostPackets / static_cast<size_t>(std::ceil(sample_weight_));
  BucketStore& store_;
  EpochCursor& cursor_;
  RouterState* routers_;
  LinkState* links_ = nullptr;
  std::vector<uint64_t> refreshed_;  // A bit for each router that has this epoch's settings.
  std::vector<uint8_t> last_worker_of_;
  std::vector<BorderLink> border_;
  Coming coming_;
  const Epoch* epoch_ = nullptr;
  LoggedLosses logged_losses_{network_};
  RunTime cut_by_order_ = kNever, cut_by_loss_ = kNever;  // The next that there may be.
  uint32_t epochs_ = 0;
  uint64_t uncounted_hops_ = 0;
  Limiter usual_satellite_;
  bool has_bursts_ = false;
  Nanos lookahead_{0};
  std::optional<Nanos> next_lookahead_;
};

}  // namespace skein

#pragma once

#include <array>
#include <vector>

#include "dataplane/engine/cell_queues.hh"
#include "dataplane/engine/router_counts.hh"
#include "dataplane/packet/packet.hh"
#include "model/link/access_link.hh"
#include "model/placement/placement.hh"
#include "model/traffic/access_links.hh"

namespace skein {

struct LinkState;

// A gateway has no bucket of its own: its limiter lets everything through at once.
struct alignas(64) RouterState {
  static constexpr int64_t kOnePacket = int64_t{1} << 38;
  // As Limiter::until, it sends every packet the careful way.
  static constexpr TickTime kNoPlainHops{Ticks{-1}};

  TickTime busy_until = Limiter::kIdle;
  // Packets times kOnePacket, plus bytes, since it was last added to the RouterCounts. That must happen once
  // the top bit is set.
  uint64_t counts = 0;
  Limiter limiter{.until = kNoPlainHops};
  const LinkState* links = nullptr;  // Its first in this slot, if the worker may use it.
  // One more than the number of the epoch whose settings it and its links have. They are copied on first use,
  // so an idle router costs nothing.
  uint32_t stamp = 0;
};

// Where a link leads, as its worker sees it.
enum class Exit : uint32_t {
  kHome,  // To a satellite of the same worker.
  kAway,  // To one of another worker or host.
  kGateway,
  kDown,  // To the packet's terminal.
};
inline constexpr size_t kExitCount = 4;

struct alignas(64) LinkState {
  LinkQueue queue;
  Limiter limiter;  // Its `until` is before the slot's end too, where the link itself may end.
  Course::Step step{};
  uint32_t delay_ns = 0;
  Exit exit = Exit::kHome;
};
static_assert(sizeof(RouterState) == 64 && sizeof(LinkState) == 64);

// Every bucket between routers on one host. In any one slot each belongs to one worker: a satellite's own
// bucket, its links and the gateway uplinks that reach it. They change hands only between slots, when every
// worker has finished the old slot and none has run the new.
struct BucketStore {
  BucketStore(const Network& network, unsigned workers);

  // Each worker has a state for every router, and copies a satellite's queue when it takes it over.
  std::vector<HugeArray<RouterState>> routers;
  std::vector<HugeArray<RouterCounts>> counts;
  // Links are numbered afresh in each slot, so even and odd slots have an array each.
  std::array<HugeArray<LinkState>, 2> links;
  uint32_t most_links = 0;
  CellQueues cells;
};

// One worker's buckets.
class Buckets {
 public:
  Buckets(const Network& network, const Placement& placement, HostId host, unsigned worker,
          BucketStore& store, EpochCursor& cursor);

  // Does a little of the work of adopting the next slot, which `first` starts. It must be settled. False once
  // none is left.
  bool prepare(const Epoch& first);
  // Epochs must come in order.
  void adopt(const Epoch& epoch);
  // For a change that replaces the calendar `before` in the epoch just adopted: brings forward the end of
  // each queue that it speeds up, among these buckets and their satellites' downlinks.
  void retime(const Calendar& before, AccessLinks& downlinks);
  // No packet that reaches one of these buckets gets to another worker's sooner than this.
  Nanos lookahead() const { return lookahead_; }

  // Indexed by node.
  RouterState* routers() { return routers_; }
  // Two links of this worker's, after all real ones, for the ports kHere and kNoRoute. The first lets
  // everything through at once, and the second is always full.
  LinkState* stand_ins() { return links_ + first_stand_in(); }

  // When a packet leaves the router's own bucket, or nothing if that is full. Brings the router up to date.
  std::optional<TickTime> pass_router(NodeId router, RunTime reached, uint32_t bytes);
  struct Outcome : Booking {
    bool stays = false;  // It is not sent, but looks up its route again at `arrival`.
  };
  // Takes it on through one of that router's links.
  Outcome pass_link(uint32_t link, TickTime enters, uint32_t bytes);

  // Otherwise a router's packets are counted when it is next refreshed.
  void count_all();

 private:
  uint32_t first_stand_in() const { return store_.most_links + 2 * worker_; }
  Limiter limiter_of(NodeId router) const;
  void prepare_link(const Epoch& first, uint32_t number);
  void take_over(const Epoch& first);
  bool runs(const Slot& slot, NodeId satellite) const;
  void refresh_busy_routers();
  void refresh(NodeId router);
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
  };

  const Network& network_;
  const Placement& placement_;
  HostId host_;
  unsigned worker_;
  BucketStore& store_;
  EpochCursor& cursor_;
  RouterState* routers_;
  LinkState* links_ = nullptr;
  std::vector<uint64_t> refreshed_;  // A bit for each router that has this epoch's stamp.
  std::vector<uint8_t> last_worker_of_;
  std::vector<BorderLink> border_;
  Coming coming_;
  const Epoch* epoch_ = nullptr;
  uint32_t stamp_ = 0;
  Nanos lookahead_{0};
};

}  // namespace skein

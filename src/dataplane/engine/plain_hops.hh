#pragma once

#include <array>
#include <optional>
#include <span>

#include "base/batch.hh"
#include "dataplane/engine/buckets.hh"
#include "dataplane/engine/timing_wheel.hh"

namespace skein {

// Takes the hops that are not plain.
class CarefulHops {
 public:
  // Sends the packet on or ends it. One that is to go down to a synthetic terminal is left where it
  // is, to keep its place among the others, and the result is when it has passed its satellite's bucket.
  // For any other it is kNever.
  virtual RunTime careful_hop(Packet& packet, RunTime reached) = 0;

 protected:
  ~CarefulHops() = default;
};

// A window's packets that do not go back into their worker's wheel, in order, with their times at the far
// end.
struct Leavers {
  explicit Leavers(size_t expected) {
    for (Batch<TimedPacket>& list : by_exit) list = Batch<TimedPacket>{expected};
  }
  Batch<TimedPacket>& operator[](Exit exit) { return by_exit[index_of(exit)]; }

  // Those for kHome arrive in a later slot, or past the wheel's rim. The time of those for kDown is when they
  // have passed their satellite's bucket.
  std::array<Batch<TimedPacket>, index_of(Exit::kEnded) + 1> by_exit;
  // Plain packets that found a queue full, with when they reached its router.
  Batch<TimedPacket> refused{1024};
  Batch<TimedPacket> lost{64};  // Likewise, those that a link lost.
  Batch<Packet> spent{64};      // Copies that have taken their last hop.
};

// The engine's inner loop. It takes several packets at once in vectors, with no branch that depends on a
// route. It is a pipeline: a packet's route is fetched two blocks before its hop, and its link
// one block before.
//
// A hop needs care if its packet is not plain, has no route, is its router's first in the epoch, meets an
// unusual satellite, must wait in a managed queue, finds a queue full that is very long or whose rate will
// change, or leaves after a change of rate or when its link may have ended.
class PlainHops {
 public:
  static constexpr size_t kBlock = 64, kMostLanes = 4;
  // How many packets it reads past the last that is due. They may be stale.
  static constexpr size_t kOverrun = kBlock;

  PlainHops(uint32_t satellites, Buckets& buckets, TimingWheel& arrivals, Leavers& leavers,
            CarefulHops& careful);
  PlainHops(const PlainHops&) = delete;

  // The routes hold for packets that reach a router before `routes_end`. Where they fork, `chosen` has each
  // packet's entry, in place of the table's.
  void run(std::span<Packet> due, RunTime window_start, const RouteTable& routes, RunTime routes_end,
           const uint8_t* chosen);

  // A LoadMeter's, for the links whose states start at `states`. Without them it counts nothing for links.
  struct Tallies {
    const LinkState* states = nullptr;
    LinkTally *links = nullptr, *satellites = nullptr;

    LinkTally& of(const LinkState* link) const { return links[link - states]; }
  };
  void count_in(Tallies tallies) { loop_.tallies = tallies; }
  // Epoch::losses, for the links whose states start at `states`.
  struct Losses {
    const LinkState* states = nullptr;
    std::span<const double> shares;
    uint64_t seed = 0;
  };
  void lose_by(Losses losses) { loop_.losses = losses; }

  // For the front: see HopBudget.
  void end_spent_copies() { loop_.ends_spent = true; }

  // Of what a block's packets will read.
  struct alignas(64) Addresses {
    std::array<int64_t, kBlock> route{}, router{}, link{};
  };

  // For each packet of a block, in ticks.
  struct alignas(64) Terms {
    std::array<int64_t, kBlock> reached{}, in_router{}, on_link{};
    std::array<int64_t, kBlock> longest_wait{}, until{}, burst{};  // Of its link.
    std::array<int64_t, kBlock> counts{};                          // What it adds to its router's.
    // The time for Lump::others_bytes, which is 0 without a sample. `burst` includes the link's.
    std::array<int64_t, kBlock> others_in_router{}, others_on_link{};
  };

  // The state of the loop, which is compiled once for each instruction set.
  struct Loop {
    TimingWheel& arrivals;
    Leavers& leavers;
    CarefulHops& careful;
    RouteTable::View routes;
    RouterState* routers = nullptr;
    Limiter satellite;
    uint32_t satellites = 0;
    bool has_bursts = false, ends_spent = false;
    double weight = 1;  // Of every plain packet.
    Ticks ties_under{0};
    Tallies tallies;
    Losses losses;
    std::span<Packet> due;  // From the present block on.
    RunTime window_start{}, files_until{};
    const uint8_t* chosen = nullptr;   // For each of `due`.
    Batch<const Packet*> coming{256};  // Blocks of the next window, to fetch during those of this one.

    std::array<Addresses, 3> pipeline{};  // A ring: this block and the next two.
    Terms terms;
    // What became of each packet of the block: when it reaches its FarEnd.
    alignas(64) std::array<int64_t, kBlock> times{}, far_ends{};
    // Its course there, and its list in the wheel if it stays.
    alignas(64) std::array<int64_t, kBlock> courses{}, lists{};

    // The ways down to a terminal let everything through at once. Each lane has its own, so that none waits
    // for another's store.
    std::array<LinkState, kMostLanes> ways_down{};
    LinkState no_route;
    // By route entry, so that a link's address is (RouterState::links & port_mask) + port_offset.
    std::array<int64_t, 256> port_mask{};
    std::array<std::array<int64_t, 256>, kMostLanes> port_offset{};
  };

 private:
  Buckets& buckets_;
  Loop loop_;
};

}  // namespace skein

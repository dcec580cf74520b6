#pragma once

#include <array>
#include <optional>
#include <span>

#include "base/batch.hh"
#include "dataplane/engine/buckets.hh"
#include "dataplane/engine/prefetcher.hh"
#include "dataplane/engine/timing_wheel.hh"

namespace skein {

// Takes the hops that are not plain.
class CarefulHops {
 public:
  // Sends the packet on or ends it. One that is to go down to a synthetic terminal or a cell is left where it
  // is, to keep its place among the others, and the result is when it has passed its satellite's bucket.
  virtual std::optional<RunTime> careful_hop(Packet& packet, RunTime reached) = 0;

 protected:
  ~CarefulHops() = default;
};

// A window's packets that do not go back into their worker's wheel, in order, with their times at the far
// end.
struct Leavers {
  explicit Leavers(size_t expected) : away(expected), at_gateways(expected), going_down(expected) {}

  Batch<TimedPacket> away;  // Also those that stay, but arrive in a later slot or past the wheel's rim.
  Batch<TimedPacket> at_gateways;
  Batch<TimedPacket> going_down;  // Their time is when they have passed their satellite's bucket.
};

// The engine's inner loop. It takes several packets at once in vectors, with no branch that depends on a
// route. It is a pipeline: a packet's route and router are fetched two blocks before its hop, and its link
// one block before.
//
// A hop needs care if its packet is not plain, has no route, is its router's first in the epoch, finds a
// queue full, or leaves after a change of rate or the slot's end.
class PlainHops {
 public:
  static constexpr size_t kBlock = 64;
  // How many packets it reads past the last that is due. They may be stale.
  static constexpr size_t kOverrun = 4;

  PlainHops(Buckets& buckets, TimingWheel& arrivals, Leavers& leavers, Prefetcher& prefetcher,
            CarefulHops& careful);

  // The routes hold for packets that reach a router before `routes_end`.
  void run(std::span<Packet> due, RunTime window_start, const RouteTable& routes, RunTime routes_end);

  // Of what a block's packets will read.
  struct alignas(64) Addresses {
    std::array<int64_t, kBlock> route{}, router{}, link{};
  };

  // The state of the loop, which is compiled once for each instruction set.
  struct Loop {
    TimingWheel& arrivals;
    Leavers& leavers;
    Prefetcher& prefetcher;
    CarefulHops& careful;
    RouteTable::View routes;
    RouterState* routers = nullptr;
    std::span<Packet> due;  // From the present block on.
    RunTime window_start{}, files_until{};

    std::array<Addresses, 3> pipeline{};  // A ring: this block and the next two.
    // What became of each packet of the block.
    alignas(64) std::array<int64_t, kBlock> courses{}, times{}, exits{};
    // For those that stay: their courses in the wheel, and their lists there.
    alignas(64) std::array<int64_t, kBlock> filed{}, lists{};
    // By port, so that a link's address is (RouterState::links & port_mask) + port_offset.
    std::array<int64_t, 256> port_mask{}, port_offset{};
  };

 private:
  Buckets& buckets_;
  Loop loop_;
};

}  // namespace skein

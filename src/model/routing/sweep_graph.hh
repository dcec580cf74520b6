#pragma once

#include <array>
#include <vector>

#include "model/topology/network.hh"
#include "model/topology/slot.hh"

namespace skein {

// A slot's links, laid out for finding shortest paths by repeated relaxation. Each orbital plane is a ring. A
// sweep first relaxes the links that enter a plane, its "pulls", and then carries the distances round the
// ring. Its `km` are WeightedLinks' costs, which are kilometres unless a scenario has [routing].
struct SweepGraph {
  // Longer than any link, small enough to add twice, and all ones when cut to 16 bits.
  static constexpr uint32_t kFar = 0x4000ffff;
  // For sums in 64 bits, where paths may be longer than that.
  static constexpr uint64_t widened(uint32_t km) { return km == kFar ? GroundRoutes::kNoWay : km; }

  // Where a plane pulls from. Gateways count as a side, and so do the planes on either hand.
  enum Side : uint8_t { kWest, kEast, kGround, kSides };

  struct Way {
    uint32_t to = 0, km = kFar;
    bool operator==(const Way&) const = default;
  };
  struct Pull {
    uint32_t satellite = 0;
    Way way;
  };
  struct RingLinks {
    uint32_t to_before_km = kFar, to_after_km = kFar;
  };
  // A plane that pulls from another, and by which side.
  struct Reader {
    uint32_t plane = 0;
    Side side = kWest;
    bool operator==(const Reader&) const = default;
  };
  struct Plane {
    uint32_t first = 0, end = 0;
    std::array<std::vector<Pull>, kSides> pulls;
    std::vector<Reader> readers;
    std::vector<Pull> uplinks;  // From the gateway `way.to`.
  };
  struct ShellPlanes {
    uint32_t first = 0, end = 0;
  };

  explicit SweepGraph(const Network& network);
  void lay_out(const WeightedLinks& links);
  // What passing through a router costs, for routes by length.
  uint32_t toll_km(uint32_t router) const { return router < satellites ? 0 : relay_length_km; }

  uint32_t satellites = 0, routers = 0;
  std::vector<ShellPlanes> true_shells;
  std::vector<ShellPlanes> shells;  // Those, but as one where links join them.
  std::vector<Plane> planes;
  std::vector<uint32_t> plane_of;
  uint32_t relay_length_km = kFar;
  uint32_t relay_km = kFar;  // What passing through a gateway costs.

  std::vector<RingLinks> rings;
  // Router r's links, in order of port, are ways[first_way[r]] onwards. Each has at least kFewestWays, so
  // that those can be tried without a branch; the ones that it lacks are kFar long.
  static constexpr uint32_t kFewestWays = 4;
  std::vector<uint32_t> first_way;
  std::vector<Way> ways;
  uint64_t longest_step_km = 0;  // The longest link, plus any relay.

 private:
  void join_shells();
  void add_pull(const ShellPlanes& shell, uint32_t satellite, Way way);
};

// What passing through a gateway costs, or SweepGraph::kFar if gateways do not relay.
uint32_t relay_km_of(const GatewaySettings& gateway);
// The same by a slot's measure.
uint32_t relay_cost(uint32_t relay_km, RouteMeasure measure);
uint32_t km_of(const Fibre& fibre);

}  // namespace skein

// Shortest paths to many destinations at once, one in each lane of a vector. Highway compiles this file once
// for each instruction set. Distances are exact integers, so the lanes' number cannot change a route.
#include "model/routing/sweeps.hh"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/routing/sweeps.cc"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include <hwy/cache_control.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace skein::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// A satellite's distance is that to the destination. A gateway's includes the cost of relaying, so it is what
// a satellite pays to go through it.
template <typename Km>
class Sweeper {
 public:
  Sweeper(const SweepGraph& graph, const SweepJob& job, SweepSpace& space)
      : graph_(graph),
        job_(job),
        destinations_(job.block.destinations),
        rows_{reinterpret_cast<Km*>(space.distances.data())},
        stale_(space.stale) {}

  bool solve() {
    std::ranges::fill(stale_, 0);
    if (job_.block.first_column >= job_.first_seeded) {
      solve_from_seeds();
    } else {
      solve_through_gateways();
    }
    choose_ports(graph_.satellites, graph_.routers);
    hwy::FlushStream();
    for (size_t lane = 0; lane < kBlockColumns; ++lane) {
      const uint32_t destination = index_of(destinations_[lane]);
      if (destinations_[lane] == kNoNode || !job_.block.has(destination)) continue;
      table_row(destination)[lane] = RouteTable::entry_for(RouteTable::kHere);
      for (size_t row = 0; row < tie_rows(destination); ++row) ties(destination, row)[lane] = 0;
    }
    return fits_;
  }

 private:
  using Tag = hn::CappedTag<Km, kBlockColumns / sizeof(Km)>;
  using Vector = hn::Vec<Tag>;
  using Way = SweepGraph::Way;
  static constexpr auto kFar = static_cast<Km>(sizeof(Km) == 8 ? GroundRoutes::kNoWay : SweepGraph::kFar);
  // Beside the bits of the sides: a satellite of the plane is a destination.
  static constexpr uint8_t kHoldsDestination = 1 << SweepGraph::kSides;

  // Each router's distances, one for each column of the block. Loops copy this, so that it stays in a
  // register.
  struct Rows {
    Km* first;
    Km* operator[](size_t router) const { return first + router * kBlockColumns; }
  };

  static size_t lanes() { return hn::Lanes(Tag{}); }
  static uint64_t cost(uint32_t km) { return sizeof(Km) == 8 ? SweepGraph::widened(km) : km; }
  static Vector all(uint64_t km) { return hn::Set(Tag{}, static_cast<Km>(km)); }
  static void store_bytes(Vector numbers, uint8_t* to) {
    const hn::Rebind<uint8_t, Tag> bytes;
    if constexpr (sizeof(Km) == 8) {
      hn::StoreU(hn::TruncateTo(bytes, numbers), bytes, to);
    } else {
      hn::StoreU(hn::DemoteTo(bytes, hn::BitCast(hn::RebindToSigned<Tag>{}, numbers)), bytes, to);
    }
  }
  static bool is_zero(Vector bits) { return hn::AllTrue(Tag{}, hn::Eq(bits, all(0))); }
  static Vector load(const Km* distances) { return hn::Load(Tag{}, distances); }
  static Vector plus(Vector distances, Vector km) {
    if constexpr (sizeof(Km) == 2) {
      return hn::SaturatedAdd(distances, km);
    } else {
      return hn::Add(distances, km);
    }
  }

  // Relaxes one link, for every column: `row` takes the path through `next` if that is shorter. Sets bits in
  // `changes` if that is shorter for any column.
  static HWY_INLINE Vector relax(Km* row, const Km* next, uint64_t km, Vector changes) {
    const Vector step = all(km);
    for (size_t lane = 0; lane < kBlockColumns; lane += lanes()) {
      const Vector old = load(row + lane), best = hn::Min(old, plus(load(next + lane), step));
      hn::Store(best, Tag{}, row + lane);
      changes = hn::Or(changes, hn::Xor(old, best));
    }
    return changes;
  }

  // The same for two vectors of a row, by way of the row before, which is still in registers: to read it back
  // would take several times as long as the step.
  static HWY_INLINE void carry(Km* row, uint32_t km, Vector& low, Vector& high) {
    const Vector step = all(cost(km));
    low = hn::Min(load(row), plus(low, step));
    high = hn::Min(load(row + lanes()), plus(high, step));
    hn::Store(low, Tag{}, row);
    hn::Store(high, Tag{}, row + lanes());
  }

  uint32_t first_of(const SweepGraph::ShellPlanes& shell) const { return graph_.planes[shell.first].first; }
  uint32_t end_of(const SweepGraph::ShellPlanes& shell) const { return graph_.planes[shell.end - 1].end; }
  uint8_t* table_row(size_t router) const { return job_.block.row(router).data(); }
  size_t tie_rows(uint32_t router) const {
    return job_.block.forks == nullptr ? 0 : job_.block.forks->router(router).tie_rows;
  }
  uint8_t* ties(uint32_t router, size_t row) const {
    return job_.block.forks->ties(router, row) + job_.block.first_column;
  }
  Rows seeds(size_t column) const {
    const size_t block = (column - job_.first_seeded) / kBlockColumns;
    return {Rows{static_cast<Km*>(job_.seeds)}[block * (graph_.routers - graph_.satellites)]};
  }

  // A shell is finished while it is in the cache.
  void solve_from_seeds() {
    take_seeds();
    for (const SweepGraph::ShellPlanes& shell : graph_.shells) {
      start(first_of(shell), end_of(shell));
      while (sweep(shell)) {
      }
      choose_ports(first_of(shell), end_of(shell));
    }
  }

  void solve_through_gateways() {
    start(0, graph_.routers);
    for (bool changed = true; changed;) {
      changed = false;
      for (const SweepGraph::ShellPlanes& shell : graph_.shells) {
        if (!sweep(shell)) continue;
        changed = true;
        if (graph_.relay_km != SweepGraph::kFar) relay_into(shell);
      }
    }
    if (job_.seeds != nullptr) give_seeds();
    choose_ports(0, graph_.satellites);
  }

  void start(uint32_t first, uint32_t end) {
    std::fill(rows_[first], rows_[end], kFar);
    for (uint32_t plane = graph_.plane_of[first];
         plane < graph_.planes.size() && graph_.planes[plane].first < end; ++plane) {
      stale_[plane] = 1 << SweepGraph::kGround;
    }
    for (size_t lane = 0; lane < kBlockColumns; ++lane) {
      const uint32_t destination = index_of(destinations_[lane]);
      if (destination < first || destination >= end) continue;
      rows_[destination][lane] = 0;
      if (destination < graph_.satellites) stale_[graph_.plane_of[destination]] |= kHoldsDestination;
    }
  }

  // Eastwards and then westwards, so that one sweep carries a distance across many planes.
  bool sweep(const SweepGraph::ShellPlanes& shell) {
    bool changed = false;
    for (uint32_t plane = shell.first; plane < shell.end; ++plane) changed |= settle(plane);
    for (uint32_t plane = shell.end; plane-- > shell.first;) changed |= settle(plane);
    return changed;
  }

  bool settle(uint32_t number) {
    const uint8_t stale = std::exchange(stale_[number], 0);
    const SweepGraph::Plane& plane = graph_.planes[number];
    const Rows rows = rows_;
    Vector changes = all(stale & kHoldsDestination);
    for (size_t side = 0; side < SweepGraph::kSides; ++side) {
      if (!(stale >> side & 1)) continue;
      for (const SweepGraph::Pull& pull : plane.pulls[side]) {
        changes = relax(rows[pull.satellite], rows[pull.way.to], pull.way.km, changes);
      }
    }
    if (is_zero(changes)) return false;
    close_ring(plane);
    for (const SweepGraph::Reader& reader : plane.readers) stale_[reader.plane] |= 1 << reader.side;
    return true;
  }

  // Carries distances round the ring both ways at once: one lap, and then on for as long as they improve.
  void close_ring(const SweepGraph::Plane& plane) {
    const Rows rows = rows_;
    const SweepGraph::RingLinks* const rings = graph_.rings.data();
    const size_t first = plane.first, last = plane.end - 1;
    for (size_t lane = 0; lane < kBlockColumns; lane += 2 * lanes()) {
      Vector up_low = load(rows[first] + lane), up_high = load(rows[first] + lane + lanes());
      Vector down_low = load(rows[last] + lane), down_high = load(rows[last] + lane + lanes());
      for (size_t up = first + 1, down = last - 1; up <= last; ++up, --down) {
        carry(rows[up] + lane, rings[up].to_before_km, up_low, up_high);
        carry(rows[down] + lane, rings[down].to_after_km, down_low, down_high);
      }
    }
    for (size_t up = first, before = last; up < last; before = up++) {
      if (is_zero(relax(rows[up], rows[before], cost(rings[up].to_before_km), all(0)))) break;
    }
    for (size_t down = last, after = first; down > first; after = down--) {
      if (is_zero(relax(rows[down], rows[after], cost(rings[down].to_after_km), all(0)))) break;
    }
  }

  // Relaxes the links from gateways to a shell's satellites.
  void relay_into(const SweepGraph::ShellPlanes& shell) {
    for (uint32_t plane = shell.first; plane < shell.end; ++plane) {
      for (const auto& [satellite, way] : graph_.planes[plane].uplinks) {
        if (is_zero(relax(rows_[way.to], rows_[satellite], cost(way.km) + graph_.relay_km, all(0)))) continue;
        for (uint32_t up = graph_.first_way[way.to]; up < graph_.first_way[way.to + 1]; ++up) {
          if (graph_.ways[up].to != way.to)
            stale_[graph_.plane_of[graph_.ways[up].to]] |= 1 << SweepGraph::kGround;
        }
      }
    }
  }

  // Transposes each block of satellites' rows, to give the seeds.
  void give_seeds() const {
    alignas(kBlockColumns) std::array<std::array<Km, kBlockColumns>, kBlockColumns> tile;
    for (size_t block = job_.first_seeded; block < job_.destinations.size(); block += kBlockColumns) {
      for (size_t at = 0; at < kBlockColumns; ++at) {
        const uint32_t end = index_of(job_.destinations[block + at]);
        tile[at].fill(kFar);
        // An endpoint's own column may lead to a gateway, whose distances have a relay in them already.
        if (end < graph_.routers)
          relax(tile[at].data(), rows_[end], end < graph_.satellites ? cost(graph_.relay_km) : 0, all(0));
      }
      for (size_t lane = 0; lane < kBlockColumns; ++lane) {
        if (destinations_[lane] == kNoNode) continue;
        Km* const row = seeds(block)[index_of(destinations_[lane]) - graph_.satellites];
        for (size_t at = 0; at < kBlockColumns; ++at) row[at] = tile[at][lane];
      }
    }
  }

  // A gateway that is down has no links and no column, so its seeds are whatever an earlier sweep left there.
  void take_seeds() {
    const Rows given = seeds(job_.block.first_column);
    for (uint32_t gateway = graph_.satellites; gateway < graph_.routers; ++gateway) {
      if (graph_.ways[graph_.first_way[gateway]].to == gateway) {
        std::fill_n(rows_[gateway], kBlockColumns, kFar);
      } else {
        std::copy_n(given[gateway - graph_.satellites], kBlockColumns, rows_[gateway]);
      }
    }
  }

  // Of equally short ways, the lowest port wins.
  void choose_ports(uint32_t first, uint32_t end) {
    const Rows rows = rows_;
    Vector longest = all(0);  // Plus one, so that an unreachable router's all-ones wraps round to 0.
    for (uint32_t router = first; router < end; ++router) {
      if (!job_.block.has(router)) {
        for (size_t lane = 0; lane < kBlockColumns; lane += lanes())
          longest = hn::Max(longest, hn::Add(load(rows[router] + lane), all(1)));
        continue;
      }
      const Way* const ways = &graph_.ways[graph_.first_way[router]];
      const uint32_t count = graph_.first_way[router + 1] - graph_.first_way[router];
      alignas(kBlockColumns) std::array<uint8_t, kBlockColumns> ports;
#pragma GCC unroll 4
      for (size_t lane = 0; lane < kBlockColumns; lane += lanes()) {
        Vector best = all(kFar), port = all(RouteTable::entry_for(RouteTable::kNoRoute));
#pragma GCC unroll 4
        for (uint32_t way = 0; way < SweepGraph::kFewestWays; ++way)
          try_way(rows[ways[way].to] + lane, ways[way].km, way, best, port);
        for (uint32_t way = SweepGraph::kFewestWays; way < count; ++way)
          try_way(rows[ways[way].to] + lane, ways[way].km, way, best, port);
        longest = hn::Max(longest, hn::Add(best, all(1)));
        store_bytes(port, &ports[lane]);
      }
      stream(ports.data(), table_row(router));
    }
    if (job_.block.forks != nullptr) {
      for (uint32_t router = first; router < end; ++router) find_ties(router);
    }
    // A path that overflows passes a router within one step of the limit.
    if (sizeof(Km) == 2) fits_ &= hn::AllTrue(Tag{}, hn::Lt(longest, all(kFar - graph_.longest_step_km)));
  }

  void find_ties(uint32_t router) const {
    const Rows rows = rows_;
    const Way* const ways = &graph_.ways[graph_.first_way[router]];
    const size_t count = graph_.first_way[router + 1] - graph_.first_way[router];
    for (size_t row = 0; row < tie_rows(router); ++row) {
      alignas(kBlockColumns) std::array<uint8_t, kBlockColumns> found;
      for (size_t lane = 0; lane < kBlockColumns; lane += lanes()) {
        // Just short of kFar, which no way of a router without a route equals.
        Vector best = all(kFar - 1), bits = all(0);
        for (size_t way = 0; way < count; ++way)
          best = hn::Min(best, plus(load(rows[ways[way].to] + lane), all(cost(ways[way].km))));
        for (size_t way = 8 * row; way < std::min(count, 8 * row + 8); ++way) {
          const Vector total = plus(load(rows[ways[way].to] + lane), all(cost(ways[way].km)));
          bits = hn::Or(bits, hn::IfThenElseZero(hn::Eq(total, best), all(1U << way % 8)));
        }
        store_bytes(bits, &found[lane]);
      }
      stream(found.data(), ties(router, row));
    }
  }

  static HWY_INLINE void try_way(const Km* next, uint32_t km, uint32_t number, Vector& best, Vector& port) {
    const Vector total = plus(load(next), all(cost(km)));
    port =
        hn::IfThenElse(hn::Lt(total, best), all(RouteTable::entry_for(static_cast<uint8_t>(number))), port);
    best = hn::Min(best, total);
  }

  // Non-temporal stores, which bypass the cache: the table is far larger, and is not read for a second or
  // more.
  static HWY_INLINE void stream(const uint8_t* ports, uint8_t* row) {
    const hn::CappedTag<uint8_t, kBlockColumns / 2> bytes;
    for (size_t at = 0; at < kBlockColumns; at += hn::Lanes(bytes))
      hn::Stream(hn::Load(bytes, ports + at), bytes, row + at);
  }

  const SweepGraph& graph_;
  const SweepJob& job_;
  std::span<const NodeId> destinations_;
  Rows rows_;
  std::span<uint8_t> stale_;
  bool fits_ = true;
};

bool sweep(const SweepGraph& graph, const SweepJob& job, SweepSpace& space) {
  if (job.bits == DistanceBits::k64) return Sweeper<uint64_t>{graph, job, space}.solve();
  return job.bits == DistanceBits::k32 ? Sweeper<uint32_t>{graph, job, space}.solve()
                                       : Sweeper<uint16_t>{graph, job, space}.solve();
}

}  // namespace skein::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace skein {

HWY_EXPORT(sweep);

bool sweep_block(const SweepGraph& graph, const SweepJob& job, SweepSpace& space) {
  return HWY_DYNAMIC_DISPATCH(sweep)(graph, job, space);
}

}  // namespace skein
#endif

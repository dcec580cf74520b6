#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/huge_array.hh"
#include "base/ids.hh"
#include "base/random.hh"

namespace skein {

// What a router splits by. It is the same on every host, and all along a packet's way.
struct SplitKey {
  uint64_t flow = 0, packet = 0;
  bool takes_likeliest = false;  // Then it draws nothing.
};

// The routes that one byte cannot give: those with several next hops, or with a dead one. For such a route
// the table itself has the likeliest port.
class Forks {
 public:
  // Beside ports. As a port, kDead is RouteTable::kNoRoute.
  static constexpr uint32_t kDead = 0x1ff, kAsInTable = 0x200;

  struct Branch {
    uint32_t port = 0;
    uint32_t greatest_draw = 0;  // That it takes. A fork's branches are in order of that.
  };
  struct Fork {
    uint32_t router = 0, column = 0;
    uint32_t first_branch = UINT32_MAX;
  };
  // A router has a row of ties for each eight of its ports, or none. An entry there has a bit for each of
  // those ports that starts a shortest path. Ports past its `links` are dead.
  struct Router {
    uint32_t first_tie_row = 0;
    uint8_t tie_rows = 0, links = 0;
    bool has_dead_ports = false, has_forks = false;
  };
  struct Settings {
    uint32_t draw(NodeId at, SplitKey key) const {
      const uint64_t own = mix((seed + key.flow) * kGoldenStep + (by_packet ? key.packet : 0));
      return static_cast<uint32_t>(mix(own + index_of(at) * kGoldenStep) >> 32);
    }

    uint64_t seed = 0;
    bool by_packet = false;
    bool splits_ties = false;  // Or else the lowest port wins.
    bool rows_split_all =
        false;  // Even what would take the likeliest. The balancer's are to take load off a path.
  };

  // Tells most routes' entries from one byte: a router's ties if it has only a row of those, or the table's
  // if it has neither ties nor forks.
  struct Glancer {
    static constexpr uint8_t kUnsure = 0;  // So ask choose(). It is also the entry of no route.

    struct Row {
      const uint8_t* bytes = nullptr;
      const uint8_t* entry_of_byte = nullptr;
    };

    const uint8_t* byte(NodeId at, uint32_t column) const { return rows[index_of(at)].bytes + column; }
    uint8_t entry(NodeId at, uint32_t column) const {
      return rows[index_of(at)].entry_of_byte[*byte(at, column)];
    }

    const Row* rows = nullptr;
  };

  // Forgets all forks, and makes room for the ties of so many columns. Their rows are laid out as the
  // table's.
  void reset(Settings settings, std::vector<Router> routers, size_t stride, size_t columns);
  // Each fork's first branch follows a copy of its likeliest. `table` is where the table's entries start.
  void set_forks(std::span<const Fork> forks, std::vector<Branch> branches, const uint8_t* table);

  const Router& router(uint32_t number) const { return routers_[number]; }
  uint8_t* ties(uint32_t router, size_t row) {
    return &ties_[(routers_[router].first_tie_row + row) * stride_];
  }
  const uint8_t* ties(uint32_t router, size_t row) const {
    return &ties_[(routers_[router].first_tie_row + row) * stride_];
  }

  Glancer glancer() const { return {glances_.data()}; }
  // What else choose() and its caller will read, after a glance.
  [[gnu::always_inline]] void prefetch(NodeId at, uint32_t column) const {
    const Router& own = routers_[index_of(at)];
    if (own.has_forks) __builtin_prefetch(&places_[first_place(index_of(at), column)]);
    const uint8_t* const glanced = glancer().byte(at, column);
    __builtin_prefetch(*glanced == 0 ? table_ + index_of(at) * stride_ + column : glanced);
  }

  // The first branch, or null if rows give it none.
  const Branch* find(NodeId at, uint32_t column) const {
    if (!routers_[index_of(at)].has_forks) return nullptr;
    for (size_t place = first_place(index_of(at), column);; place = (place + 1) & (places_.size() - 1)) {
      const Fork& fork = places_[place];
      if (fork.first_branch == UINT32_MAX) return nullptr;
      if (fork.router == index_of(at) && fork.column == column) return &branches_[fork.first_branch];
    }
  }

  uint32_t count_ties(NodeId at, uint32_t column) const {
    uint32_t count = 0;
    for (size_t row = 0; row < routers_[index_of(at)].tie_rows; ++row)
      count += kBits[ties(index_of(at), row)[column]].count;
    return count;
  }

  // A port, kDead or kAsInTable. `key` is called for the packet's SplitKey, if that is needed. Each router
  // draws afresh, so that the flows that one sends one way are split again by the next.
  template <typename Key>
  [[gnu::always_inline]] uint32_t choose(NodeId at, uint32_t column, const Key& key) const {
    if (const Branch* branch = find(at, column)) {
      const SplitKey own = key();
      if (own.takes_likeliest && !settings_.rows_split_all) return branch[-1].port;
      for (const uint32_t drawn = settings_.draw(at, own); drawn > branch->greatest_draw;) ++branch;
      return branch->port;
    }
    const uint64_t count = count_ties(at, column);
    if (count == 0) return kAsInTable;
    uint64_t chosen = count > 1 && settings_.splits_ties ? draw_for_tie(at, key()) * count >> 32 : 0;
    for (uint32_t row = 0;; ++row) {
      const Bits& bits = kBits[ties(index_of(at), row)[column]];
      if (chosen < bits.count) {
        const uint32_t port = 8 * row + bits.places[chosen];
        return port < routers_[index_of(at)].links ? port : kDead;
      }
      chosen -= bits.count;
    }
  }

 private:
  struct Bits {
    uint8_t count;
    std::array<uint8_t, 8> places;
  };
  static constexpr std::array<Bits, 256> kBits = [] {
    std::array<Bits, 256> all{};
    for (size_t byte = 0; byte < all.size(); ++byte) {
      for (uint8_t place = 0; place < 8; ++place) {
        if ((byte >> place & 1) != 0) all[byte].places[all[byte].count++] = place;
      }
    }
    return all;
  }();

  size_t first_place(uint32_t at, uint32_t column) const {
    return ((uint64_t{at} << 18 | column) * kGoldenStep) >> place_shift_;
  }
  uint32_t draw_for_tie(NodeId at, SplitKey key) const {
    return key.takes_likeliest ? 0 : settings_.draw(at, key);
  }

  Settings settings_;
  std::vector<Router> routers_;
  size_t stride_ = 0;
  HugeArray<uint8_t> ties_;
  std::vector<Fork> places_;  // A hash table, at most half full.
  int place_shift_ = 0;
  std::vector<Branch> branches_;
  const uint8_t* table_ = nullptr;
  std::vector<Glancer::Row> glances_;
};

}  // namespace skein

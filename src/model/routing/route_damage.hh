#pragma once

#include <optional>
#include <vector>

#include "model/routing/solved_table.hh"

namespace skein {

// Finds the entries of a table that may be wrong once its links have changed. Besides those of the routers
// whose own links differ, they are of two kinds:
// - a route that takes a lost link. The table itself leads back from that link to all of them;
// - a route that a new link matches or beats. Those spread outwards from that link.
// Any other route is as short as it was, and no other has become as short, so its first port stands.
class RouteDamage {
 public:
  // One thread's working memory.
  struct Space {
    struct Mark {
      uint32_t listed = 0, flooded = 0, measured = 0;  // Each holds while it equals the counter of its kind.
      uint32_t old_km = 0;
    };
    std::vector<Mark> marks;
    uint32_t columns = 0, floods = 0;
    std::vector<uint32_t> open, walked;
  };

  // Nothing if so many links are new that the search is not worth while.
  static std::optional<RouteDamage> assess(const SweepGraph& graph, const SolvedTable& old,
                                           const SolvedTable::Inputs& now, std::vector<uint32_t> differing);

  // Lists the routers for one of the old table's columns, which leads to a satellite. Returns false, with the
  // list unfinished, once it has more than `most`.
  bool list(uint32_t old_column, size_t most, Space& space, std::vector<uint32_t>& routers) const;

 private:
  // A satellite at an end of some new links, and the shortest ways to it by the new links.
  struct Hub {
    uint32_t satellite = 0;
    std::vector<uint32_t> km, next;
  };
  class Search;

  RouteDamage(const SweepGraph& graph, const SolvedTable& old, const SolvedTable::Inputs& now)
      : graph_(graph), old_(old), now_(now) {}
  Hub hub_at(uint32_t satellite) const;

  const SweepGraph& graph_;
  const SolvedTable& old_;
  const SolvedTable::Inputs& now_;
  std::vector<uint32_t> differing_;
  std::vector<std::pair<uint32_t, const SolvedTable::Way*>> lost_;  // Routers, and ways of the old table's.
  std::vector<Hub> hubs_;
};

}  // namespace skein

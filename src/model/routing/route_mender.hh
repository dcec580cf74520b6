#pragma once

#include <optional>
#include <vector>

#include "model/routing/route_damage.hh"
#include "model/routing/shortest_paths.hh"

namespace skein {

// Makes a table from one whose links and destinations were nearly the same, with the very ports that solving
// it whole would give.
//
// A lost satellite breaks a few routes to nearly every destination, so it is no use to solve again each
// column that has one. But those routes either lead to a few destinations or start at a few routers. The
// columns of the first are solved. For the second, the columns of their neighbours are: links are as long
// both ways, so those give each neighbour's distance to everywhere. All else is copied.
class RouteMender {
 public:
  RouteMender(const Columns& columns, ShortestPaths& algorithm, ThreadPool& pool);

  // Fills `table`, whose inputs are those of `slot`, but for the columns of PoPs. Returns how many columns it
  // has solved; or nothing, with the table unfilled, if that would be more than `most_columns`.
  std::optional<size_t> mend(const SolvedTable& old, const Slot& slot, SolvedTable& table,
                             size_t most_columns);

 private:
  // One of the new table's that leads to a satellite.
  struct Column {
    uint32_t number = 0, satellite = 0;
    uint32_t old_number = RouteTable::kUnreachable;
    bool is_solved = false;
    std::vector<uint32_t> suspects;  // If it is not: the routers whose ports must be chosen again.
  };

  void match_columns(const SolvedTable::Inputs& old, const SolvedTable::Inputs& now);
  bool find_suspects(const RouteDamage& damage, size_t most_columns);
  void choose_what_to_solve(const SolvedTable::Inputs& now);
  void copy_rows(const SolvedTable& old, SolvedTable& table) const;
  void choose_ports(const Column& column, SolvedTable& table) const;

  ShortestPaths& algorithm_;
  const SweepGraph& graph_;
  ThreadPool& pool_;
  const size_t first_seeded_, most_suspects_;
  std::vector<RouteDamage::Space> spaces_;
  std::vector<Column> columns_;
  // A narrow table, of the gateways' columns and those that are solved: its destinations, each router's
  // column there, and its ports.
  std::vector<NodeId> solved_;
  std::vector<uint32_t> place_of_;
  HugeArray<uint8_t> solved_ports_;
};

}  // namespace skein

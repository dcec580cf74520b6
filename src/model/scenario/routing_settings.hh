#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hh"

namespace skein {

// A file of weights or next hops. Its names can be looked up only once the constellation is built.
struct RouteFile {
  struct Row {
    Nanos time{0};  // By the file's own clock.
    uint32_t line = 0;
    // Positions in `names`: a link's two ends; or a node, a destination and the next hop.
    std::array<uint32_t, 3> nodes{};
    float value = 0;  // A weight or a share.
  };

  // "FILE:LINE".
  std::string origin(const Row& row) const;
  // When the run reaches the row's time. It may be kNever.
  RunTime start_of(const Row& row) const;

  std::string name;
  bool is_hypatias = false;  // Then it has no `names`: nodes are its numbers, or UINT32_MAX for none.
  std::vector<std::string> names;
  std::vector<Row> rows;                // In order of time.
  std::vector<Nanos> steps;             // The time of each of Hypatia's files, even an empty one.
  std::optional<OrbitTime> first_date;  // If a table has dates, its clock counts from this.
  // What the file's clock shows as the run starts, and how much faster than the run's it goes.
  Nanos clock_start{0};
  double clock_pace = 1;
};

struct RoutingSettings {
  enum class Metric : uint8_t { kDistance, kHops };

  std::shared_ptr<const RouteFile> weights, next_hops;
  Metric metric = Metric::kDistance;
  // Spreads traffic over all the shortest paths. It is off because a run takes up to twice the processor
  // time. Turn it on with kHops, where ties are common: journal/users-routes.md.
  bool equal_cost = false;
  // Spreads even one flow over a split's ways. It is off because that reorders the flow. Turn it on to study
  // packet spraying: journal/users-routes.md.
  bool splits_by_packet = false;
  Nanos convergence{0};
};

}  // namespace skein

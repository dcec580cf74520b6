#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "base/time.hh"

namespace skein {

// A file of weights or next hops. Its names can be looked up only once the constellation is built.
struct RouteFile {
  struct Row {
    RunTime time{};
    uint32_t line = 0;
    // Positions in `names`: a link's two ends; or a node, a destination and the next hop.
    std::array<uint32_t, 3> nodes{};
    float value = 0;  // A weight or a share.
  };

  // "FILE:LINE".
  std::string origin(const Row& row) const;

  std::string name;
  bool is_hypatias = false;  // Then it has no `names`: nodes are its numbers, or UINT32_MAX for none.
  std::vector<std::string> names;
  std::vector<Row> rows;  // In order of time.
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

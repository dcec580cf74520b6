#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/ids.hh"
#include "model/topology/forks.hh"

namespace skein {

// Columns [first, end) of a route table.
struct ColumnRange {
  size_t first = 0, end = SIZE_MAX;

  bool contains(uint32_t column) const { return first <= column && column < end; }
};

// What one of several hosts needs of the routes.
struct RouteShare {
  HostId host{};
  std::vector<std::pair<NodeId, NodeId>> flows;  // The ends of those that it follows through other hosts.
  size_t entries_for_route = 1000;  // To trace one route takes about as long as to solve so many entries.
  bool is_whole = false;  // With a lead, it follows pairs from any router to choose the hot buckets.
};

// Some whole routes, for a table that lacks other hosts' rows: see RouteTracer.
struct TracedRoutes {
  struct Column {
    std::vector<uint32_t> steps;  // In order. Each has a router above a byte for its port.
    bool is_from_endpoints = false;
  };

  static uint32_t step(uint32_t router, uint8_t port) { return router << 8 | port; }
  const uint32_t* find(uint32_t router, uint32_t column) const {
    const std::vector<uint32_t>& steps = columns[column].steps;
    const auto found = std::lower_bound(steps.begin(), steps.end(), step(router, 0));
    return found != steps.end() && *found >> 8 == router ? &*found : nullptr;
  }

  std::vector<Column> columns;
  std::vector<uint32_t> endpoints_routers;  // In order.
};

// The way from every router to every destination: one byte for each pair.
struct RouteTable {
  // The packet is at its destination's satellite, at its destination gateway, or at one whose fibre it takes.
  static constexpr uint8_t kHere = 254;
  static constexpr uint8_t kNoRoute = 255;
  // The column of a destination that has no link. It holds kNoRoute for every router.
  static constexpr uint32_t kUnreachable = 0;

  // An entry is its port plus one. So a row that is never written has no routes, and takes no memory.
  static constexpr uint8_t entry_for(uint8_t port) { return static_cast<uint8_t>(port + 1); }
  static constexpr uint8_t port_in(uint8_t entry) { return static_cast<uint8_t>(entry - 1); }

  // A column stands for a gateway, or for a satellite that serves a terminal. Neighbours on the ground have
  // neighbouring columns, so that a router's busy entries share cache lines.
  size_t stride = 0;
  // Entries, row by row. A port is a position among the router's links; there are at most 254.
  std::span<uint8_t> ports;
  // For each router, whether the table has its row. Empty if it has all. Every host has those of its own
  // satellites and of the gateways, and column kUnreachable.
  std::span<const uint8_t> has_row;
  std::shared_ptr<const void> owner;  // Of those two. Slots with the same links and columns share them.
  std::shared_ptr<const TracedRoutes> traced;  // Unless it has all rows.
  const Forks* forks = nullptr;                // Null if every route is one port. `owner` has them.
  size_t columns_solved = 0;                   // The work that this slot's took.

  // A copy that a loop can keep in registers.
  struct View {
    const uint8_t* ports = nullptr;
    size_t stride = 0;

    const uint8_t* entry(NodeId router, uint32_t column) const {
      return ports + index_of(router) * stride + column;
    }
    uint8_t port(NodeId router, uint32_t column) const { return port_in(*entry(router, column)); }
  };
  View view() const { return {ports.data(), stride}; }
  // Requires that the table has the entry.
  uint8_t port(NodeId router, uint32_t column) const { return view().port(router, column); }
  // The same for one packet. `key` is called for its SplitKey, if that is needed.
  template <typename Key>
  [[gnu::always_inline]] uint8_t port(NodeId router, uint32_t column, const Key& key) const {
    if (forks == nullptr) [[likely]]
      return port(router, column);
    return forked_port(router, column, key);
  }
  template <typename Key>
  [[gnu::noinline]] uint8_t forked_port(NodeId router, uint32_t column, Key key) const {
    const uint32_t chosen = forks->choose(router, column, key);
    return chosen == Forks::kAsInTable ? port(router, column) : static_cast<uint8_t>(chosen);
  }
  // The likeliest at any host's router, on a route between endpoints or of RouteShare::flows. Off those it
  // may give kNoRoute.
  uint8_t port_anywhere(NodeId router, uint32_t column) const {
    if (has_row.empty() || has_row[index_of(router)] != 0) return port(router, column);
    const uint32_t* const step = traced->find(index_of(router), column);
    return step == nullptr ? kNoRoute : static_cast<uint8_t>(*step);
  }
};

}  // namespace skein

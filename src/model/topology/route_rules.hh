#pragma once

#include <algorithm>
#include <memory>
#include <span>

#include "model/topology/route_rows.hh"

namespace skein {

// The routing rows that are in force. Copies share them.
class RouteRules {
 public:
  // `routers` is how many the network has.
  void add(RouteRows rows, uint32_t routers);
  void forget_next_hops() { next_hops_.reset(); }
  // Only those to each destination that has such a row.
  void forget_next_hops(const std::function<bool(const NextHop&)>& spoils);

  // Both are in order of key. None gives the usual weight or route back, or has a share of 0.
  std::span<const LinkWeight> weights() const { return weights_ ? *weights_ : std::span<const LinkWeight>{}; }
  std::span<const NextHop> next_hops() const { return next_hops_ ? *next_hops_ : std::span<const NextHop>{}; }
  // It changes with them, so slots that agree in it may share a route table. 0 if there never were any.
  uint64_t digest() const { return digest_; }

 private:
  std::shared_ptr<const std::vector<LinkWeight>> weights_;
  std::shared_ptr<const std::vector<NextHop>> next_hops_;
  uint64_t digest_ = 0;
};

// Those of `rows`, which are in order, that have one key.
template <typename Row>
std::span<const Row> rows_with_key(std::span<const Row> rows, uint64_t key) {
  const auto first = std::ranges::lower_bound(rows, key, {}, &Row::key);
  return {first, std::find_if(first, rows.end(), [&](const Row& row) { return row.key() != key; })};
}

// Removes the rows of the first key, and returns them. Requires some.
template <typename Row>
std::span<const Row> take_first_key(std::span<const Row>& rows) {
  size_t count = 1;
  while (count < rows.size() && rows[count].key() == rows[0].key()) ++count;
  const std::span<const Row> taken = rows.first(count);
  rows = rows.subspan(count);
  return taken;
}

}  // namespace skein

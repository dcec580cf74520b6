#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "model/scenario/routing_settings.hh"
#include "model/topology/route_rows.hh"

namespace skein {

class Network;

// The rows of a scenario's routing files, with their names looked up and their times rounded to epochs.
class RoutePlan {
 public:
  RoutePlan() = default;
  // Throws InputError, with its line, for a row that could never hold.
  explicit RoutePlan(const Network& network);

  // Those in which rows start to hold, in order.
  const std::vector<uint64_t>& epochs() const { return epochs_; }
  // Null if none start in that one.
  const RouteRows* rows_at(uint64_t epoch) const;
  // "FILE:LINE" of a row that holds in `epoch`, unless it is from no file.
  std::optional<std::string> origin_of(const NextHop& row, uint64_t epoch) const;

 private:
  std::vector<uint64_t> epochs_;
  std::vector<RouteRows> rows_;
  const RouteFile* next_hops_file_ = nullptr;
  std::vector<const RouteFile::Row*> sources_;  // Of all epochs' next hops, in order.
  std::vector<size_t> first_source_;            // For each epoch.
};

// One row, from its cells. An empty weight or `next` gives the usual one back. These throw InputError.
LinkWeight read_weight(const Network& network, std::string_view from, std::string_view to,
                       std::string_view weight);
NextHop read_next_hop(const Network& network, std::string_view node, std::string_view destination,
                      std::string_view next, std::string_view share);
// Those checks of theirs that need no names. They require nodes that the network has.
void check_row(const Network& network, const LinkWeight& row);
void check_row(const Network& network, const NextHop& row);
// Refuses rows that start together and contradict each other, as "weights[N]: ..." or "next_hops[N]: ...".
void check_agreement(const Network& network, const RouteRows& rows);

}  // namespace skein

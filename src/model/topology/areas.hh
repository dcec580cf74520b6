#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/ids.hh"
#include "model/scenario/scenario.hh"

namespace skein {

class Network;
struct PlannedEvent;

// Which synthetic terminals are in the groups and regions that events name. An area gets a NodeId past every
// real node's, so an event on it is kept like any other.
class Areas {
 public:
  // Gives each event on an area that area's NodeId, and follows it with a copy for each endpoint that is in
  // the area when it starts. Rain falls on a moving one whenever it is there. Returns `known` itself unless
  // the events name an area that it lacks.
  static std::shared_ptr<const Areas> extend(std::shared_ptr<const Areas> known, const Network& network,
                                             std::vector<PlannedEvent>& events);

  bool empty() const { return set_of_.empty(); }
  std::span<const NodeId> all() const { return nodes_; }
  // The areas that hold a node: none, unless it is a synthetic terminal.
  std::span<const NodeId> around(NodeId node) const {
    const uint32_t at = index_of(node) - first_synthetic_;
    return at < set_of_.size() ? std::span{sets_[set_of_[at]]} : std::span<const NodeId>{};
  }

 private:
  void add(const Network& network, const Area& area);

  std::vector<Area> areas_;
  std::vector<NodeId> nodes_;  // For each of those.
  uint32_t first_synthetic_ = 0;
  std::vector<std::vector<NodeId>> sets_{1};
  std::vector<uint32_t> set_of_;  // For each synthetic terminal. Those in the same areas share a set.
};

}  // namespace skein

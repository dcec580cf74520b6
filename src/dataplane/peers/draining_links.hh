#pragma once

#include <cmath>
#include <deque>
#include <optional>

#include "model/topology/epoch.hh"

namespace skein {

// The links between satellites that have ended, but whose managed queues may still be sending. No slot lists
// them, and a lookahead must count them.
class DrainingLinks {
 public:
  explicit DrainingLinks(const Network& network) : network_(network) {}

  // For each epoch in turn.
  void note(const Epoch& epoch);
  // Whether there may be any in that epoch.
  bool may_be_in(const Epoch& epoch) const;

  // Calls visit(from, to, delay) for each, in the epoch that was noted last.
  void for_each(const Epoch& epoch, const auto& visit) const {
    for (auto link = ended_.rbegin(); link != ended_.rend() && link->at >= busy_if_after_; ++link) {
      const Vec3 span = epoch.positions[index_of(link->from)] - epoch.positions[index_of(link->to)];
      visit(link->from, link->to, link_delay(std::sqrt(dot(span, span))));
    }
  }

 private:
  struct Ended {
    NodeId from{}, to{};
    RunTime at{};
  };

  const Network& network_;
  std::deque<Ended> ended_;
  std::optional<Nanos> longest_hop_;
  bool has_changed_ = false;
  RunTime busy_if_after_{};
};

}  // namespace skein

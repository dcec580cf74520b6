#pragma once

#include <future>

#include "cluster/protocol/peer_protocol.hh"
#include "model/placement/balancer.hh"

namespace skein {

// Gives hosts' reports to a Balancer, and searches for a better placement on a thread of its own. For the
// run's thread.
class BalanceWatch {
 public:
  BalanceWatch(PlaneCutter cutter, unsigned hosts, bool offline)
      : cutter_(std::move(cutter)), balancer_(hosts, offline) {}

  // `placement` holds from `placed_at`, which may be to come. It never waits.
  std::optional<std::vector<HostId>> look(std::span<const Progress> hosts,
                                          const std::vector<HostId>& placement, RunTime placed_at);

 private:
  const PlaneCutter cutter_;
  Balancer balancer_;
  RunTime placed_at_{};
  std::future<std::optional<std::vector<HostId>>> search_;
  RunTime searched_for_{};  // Its `placed_at`.
};

}  // namespace skein

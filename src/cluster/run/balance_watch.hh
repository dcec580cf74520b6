#pragma once

#include <future>

#include "cluster/protocol/protocol.hh"
#include "model/placement/balancer.hh"

namespace skein {

// Gives hosts' reports to a Balancer, and searches for a better placement on a thread of its own. For the
// run's thread.
class BalanceWatch {
 public:
  BalanceWatch(const RunPlan& plan, const PlaneCutter& cutter, Circumstances circumstances)
      : plan_(plan), cutter_(cutter), balancer_(static_cast<unsigned>(plan.hosts.size()), circumstances) {}

  // `placement` holds from `placed_at`, which may be to come. It never waits.
  std::optional<std::vector<HostId>> look(std::span<const Progress> hosts,
                                          const std::vector<HostId>& placement, RunTime placed_at);

 private:
  const RunPlan& plan_;
  const PlaneCutter cutter_;
  Balancer balancer_;
  RunTime placed_at_{};
  HostSet working_ = 0;  // The hosts with satellites from then.
  std::future<std::optional<std::vector<HostId>>> search_;
  RunTime searched_for_{};  // Its `placed_at`.
};

}  // namespace skein

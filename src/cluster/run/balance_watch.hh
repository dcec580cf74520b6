#pragma once

#include <future>

#include "cluster/agreement/change_log.hh"
#include "cluster/protocol/protocol.hh"
#include "cluster/run/shard.hh"
#include "model/placement/balancer.hh"
#include "model/placement/recutter.hh"

namespace skein {

// Gives hosts' reports to a Balancer, and searches for a better placement on a thread of its own. For the
// run's thread.
class BalanceWatch {
 public:
  BalanceWatch(const RunPlan& plan, const ShardLayout& layout, Circumstances circumstances);

  // `placement` holds from `placed_at`, which may be to come. A slot takes `rebuild` to build. It never
  // waits.
  std::optional<MoveRequest> look(std::span<const Progress> hosts, const std::vector<HostId>& placement,
                                  RunTime placed_at, Nanos rebuild);

 private:
  HostSet take_reports(std::span<const Progress> hosts, const std::vector<HostId>& placement,
                       RunTime placed_at);
  void search_at_once(const std::vector<HostId>& placement);
  void survey_for_next_cut(RunTime soonest);
  void search_when_due(const std::vector<HostId>& placement, RunTime soonest);
  bool is_outdated() const { return searched_for_ != placed_at_ || (is_urgent_ && from_ > RunTime{}); }
  std::optional<MoveRequest> take_found(RunTime soonest);

  const RunPlan& plan_;
  const ShardLayout& layout_;
  const bool moves_freely_;
  Balancer balancer_;
  RunTime placed_at_{};
  HostSet working_ = 0;      // The hosts with satellites from then.
  Balancer::Advice advice_;  // The latest.
  bool is_urgent_ = false;   // It should be followed at once.
  // These two are the survey's or the search's, while there is one.
  Recutter recutter_;
  Nanos search_time_ = std::chrono::milliseconds{200};  // The last one's.
  std::future<void> survey_;
  std::future<std::optional<std::vector<HostId>>> search_;
  RunTime searched_for_{};           // Its `placed_at`.
  RunTime awaited_until_{};          // For a move that has been asked for.
  RunTime from_{}, until_ = kNever;  // When its cut would be of use.
};

}  // namespace skein

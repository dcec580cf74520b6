#include "cluster/agreement/roll_call.hh"

#include <algorithm>
#include <utility>

namespace skein {

RollCall::RollCall(HostId self, size_t hosts, TellPeers broadcast)
    : self_(self), broadcast_(std::move(broadcast)), steps_(hosts) {}

bool RollCall::advance(HostSet kept, bool is_wanted) {
  uint64_t& own = steps_[index_of(self_)];
  const auto end_of_call = [](uint64_t step) { return step + step % 2; };
  wanted_ = is_wanted ? std::optional{wanted_.value_or(end_of_call(own) + 2)} : std::nullopt;
  uint64_t least = UINT64_MAX, goal = wanted_.value_or(0);
  for (const HostId host : hosts_in(kept)) {
    if (host != self_) least = std::min(least, steps_[index_of(host)]);
    goal = std::max(goal, end_of_call(steps_[index_of(host)]));
  }
  while (own < goal && own <= least) broadcast_(RollCallStep{++own});
  return wanted_ && least >= *wanted_;
}

}  // namespace skein

#include "base/fence.hh"

#include <utility>

namespace skein {

// Other threads pass only once `last_look_` has moved, so that comes last.
void Fence::look(RunTime now) noexcept {
  if (tenure_ && !is_closed() && wait_out_doubt(tenure_) == Tenure::kLost) close();
  std::unique_lock lock{mutex_, std::defer_lock};
  RunTime last = last_look_;
  if (now - last >= HostStall::kShortestRecorded) lock.lock();
  while (last < now && !last_look_.compare_exchange_weak(last, now)) {
  }
  if (now - last >= HostStall::kShortestRecorded) stalls_.push_back({last, now - last});
}

std::vector<HostStall> Fence::take_stalls() {
  const std::lock_guard lock{mutex_};
  return std::exchange(stalls_, {});
}

}  // namespace skein

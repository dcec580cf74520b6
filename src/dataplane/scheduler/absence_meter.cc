#include "dataplane/scheduler/absence_meter.hh"

#include <algorithm>
#include <utility>

#include "base/system_clocks.hh"

namespace skein {

void AbsenceMeter::start(bool shares_core) {
  shares_core_ = shares_core;
  schedstat_.open("/proc/thread-self/schedstat");
  read_at_ = std::chrono::steady_clock::now();
  ran_.store(read_clock(CLOCK_THREAD_CPUTIME_ID), std::memory_order_relaxed);
  take_time_queued();
}

// The file's first figure lags by up to a tick, which the clock does not.
Nanos AbsenceMeter::take_time_queued() {
  int64_t ran_ns = 0, queued_ns = all_queued_.count();
  if (schedstat_.is_open()) schedstat_.seekg(0) >> ran_ns >> queued_ns;
  return Nanos{queued_ns} - std::exchange(all_queued_, Nanos{queued_ns});
}

// A guest's kernel may count what its hypervisor takes as the thread's own time. With no work in hand the
// thread was away all the same.
void AbsenceMeter::update(Instant now, Nanos taken, bool had_work) {
  const ThreadTimes sums = times();
  const Nanos ran = read_clock(CLOCK_THREAD_CPUTIME_ID);
  ran_.store(ran, std::memory_order_relaxed);
  worked_.store(sums.worked + std::min(std::exchange(with_work_, Nanos{0}), ran - sums.ran),
                std::memory_order_relaxed);
  const Nanos off_core = (now - std::exchange(read_at_, now)) - (ran - sums.ran);
  const Nanos away = had_work ? std::min(taken, off_core) : taken;
  const bool is_long = away > kLateAfter / 2;
  const Nanos queued = shares_core_ || is_long ? take_time_queued() : Nanos{0};
  if (!is_long) return;
  absent_.store(sums.absent + away, std::memory_order_relaxed);
  queued_.store(sums.queued + std::clamp(queued, Nanos{0}, away), std::memory_order_relaxed);
}

ThreadTimes AbsenceMeter::times() const {
  return {ran_.load(std::memory_order_relaxed), absent_.load(std::memory_order_relaxed),
          queued_.load(std::memory_order_relaxed), worked_.load(std::memory_order_relaxed)};
}

}  // namespace skein

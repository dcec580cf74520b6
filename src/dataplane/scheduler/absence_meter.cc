#include "dataplane/scheduler/absence_meter.hh"

#include <algorithm>
#include <utility>

#include "base/system_clocks.hh"

namespace skein {

void AbsenceMeter::start(bool shares_core) {
  if (shares_core) schedstat_.open("/proc/thread-self/schedstat");
  last_ = read(std::chrono::steady_clock::now());
  ran_.store(last_.ran, std::memory_order_relaxed);
}

// The file's first figure lags by up to a tick, which the clock does not.
AbsenceMeter::Reading AbsenceMeter::read(Instant now) {
  int64_t ran_ns = 0, queued_ns = last_.queued.count();
  if (schedstat_.is_open()) schedstat_.seekg(0) >> ran_ns >> queued_ns;
  return {now, read_clock(CLOCK_THREAD_CPUTIME_ID), Nanos{queued_ns}};
}

// A guest's kernel may count what its hypervisor takes as the thread's own time. With no work in hand the
// thread was away all the same.
void AbsenceMeter::update(Instant now, Nanos taken, bool had_work) {
  const Reading before = std::exchange(last_, read(now));
  ran_.store(last_.ran, std::memory_order_relaxed);
  const Nanos off_core = (last_.at - before.at) - (last_.ran - before.ran);
  const Nanos away = had_work ? std::min(taken, off_core) : taken;
  if (away <= kLateAfter / 2) return;
  const ThreadTimes sums = times();
  absent_.store(sums.absent + away, std::memory_order_relaxed);
  queued_.store(sums.queued + std::clamp(last_.queued - before.queued, Nanos{0}, away),
                std::memory_order_relaxed);
}

ThreadTimes AbsenceMeter::times() const {
  return {ran_.load(std::memory_order_relaxed), absent_.load(std::memory_order_relaxed),
          queued_.load(std::memory_order_relaxed)};
}

}  // namespace skein

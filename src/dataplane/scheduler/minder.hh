#pragma once

#include <pthread.h>
#include <semaphore.h>

#include <atomic>
#include <chrono>
#include <thread>

#include "base/cores.hh"
#include "base/time.hh"

namespace skein {

// Finds another core for a thread that keeps time alone. Linux can leave a woken thread behind a busy one for
// milliseconds while another core is idle, and a hypervisor can be as slow to run a core that had halted. So
// the thread keeps to half of its cores, and a second watches it from the other half. If it stalls, they
// change places. See journal/demo-on-two-cores.md.
class Minder {
 public:
  using Instant = std::chrono::steady_clock::time_point;

  // The minded thread calls all of these. It must have two cores or more, and gets them back at the end.
  Minder();
  Minder(const Minder&) = delete;
  ~Minder();

  // It has work, or is looking for some.
  void note(Instant now) noexcept { expected_.store(now, std::memory_order_relaxed); }
  void sleep_for(Nanos span) noexcept;

 private:
  void watch(const std::stop_token& stop);
  bool has_stalled() const;

  const pthread_t minded_ = ::pthread_self();
  const Cores cores_ = allowed_cores();
  Cores its_half_, other_half_;
  sem_t alarm_{};
  std::atomic<Instant> expected_{Instant::max()};
  std::jthread thread_;
};

}  // namespace skein

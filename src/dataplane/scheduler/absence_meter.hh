#pragma once

#include <atomic>
#include <chrono>
#include <fstream>

#include "base/time.hh"

namespace skein {

// What a thread has spent so far.
struct ThreadTimes {
  Nanos ran{0};
  Nanos absent{0};  // Off its core against its will, in stretches long enough to make a packet late.
  Nanos queued{0};  // Of `absent`, while another thread had the core. 0 if that is not known.
  Nanos worked{0};  // Of `ran`, with work in hand.
};

// Keeps one thread's times, from a reading of the kernel's each millisecond.
class AbsenceMeter {
 public:
  using Instant = std::chrono::steady_clock::time_point;

  // The measured thread calls these. Unless it `shares_core`, it is asked how long it was queued only after
  // an absence.
  void start(bool shares_core);
  // A round of its loop has ended `now`. It lasted `taken`, not counting a nap that the thread chose.
  void note(Instant now, Nanos taken, bool had_work) {
    if (had_work) with_work_ += taken;
    if (taken > kLateAfter / 2 || now - read_at_ >= kLateAfter) update(now, taken, had_work);
  }

  // Any thread.
  ThreadTimes times() const;

 private:
  // Since the last call.
  Nanos take_time_queued();
  void update(Instant now, Nanos taken, bool had_work);

  std::ifstream schedstat_;
  bool shares_core_ = false;
  Instant read_at_;
  Nanos all_queued_{0};
  Nanos with_work_{0};  // Since `read_at_`, by the wall clock.
  alignas(64) std::atomic<Nanos> ran_{};
  std::atomic<Nanos> absent_{}, queued_{}, worked_{};
};

}  // namespace skein

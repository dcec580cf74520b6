#pragma once

#include <algorithm>

#include "base/time.hh"

namespace skein {

// For how long a host may ask to skip births after a loss: the time that it stood still, and a little more in
// which to run through the gap. Time that it lost by being slow earns nothing.
class SkipAllowance {
 public:
  // A shorter wait is no standstill, and a shorter lag needs no gap.
  static constexpr Nanos kSoonMadeUp = std::chrono::milliseconds{50};
  static constexpr Nanos kToCatchUp = std::chrono::milliseconds{500};

  // Call it often.
  void look(RunTime now, RunTime progress) {
    now_ = now;
    if (progress > progress_) {
      stood_ += standstill(now - moved_at_ - (progress - progress_));
      moved_at_ = now;
      progress_ = progress;
    }
    if (now < open_until_) return;
    stood_ = std::max(Nanos{0}, std::min(stood_ - spent_, moved_at_ - progress_));
    spent_ = {};
  }
  // Call it at a loss.
  void open_until(RunTime time) { open_until_ = std::max(open_until_, time); }
  void spend(Nanos skipped) { spent_ += skipped; }

  Nanos left() const {
    if (now_ >= open_until_) return {};
    return std::max(Nanos{0}, stood_ + standstill(now_ - moved_at_) + kToCatchUp - spent_);
  }

 private:
  static Nanos standstill(Nanos wait) { return wait < kSoonMadeUp ? Nanos{0} : wait; }

  RunTime now_{}, moved_at_{}, progress_{}, open_until_{};
  Nanos stood_{};  // While it is closed, only what has not been made up.
  Nanos spent_{};
};

}  // namespace skein

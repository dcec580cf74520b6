#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hh"

namespace skein {

// A time limit for another process, against which a stall of the whole machine does not count. It must be
// asked every few milliseconds, since it takes a long gap for such a stall.
class WakingTimer {
 public:
  explicit WakingTimer(Nanos length) : left_(length) {}

  bool has_run_out() {
    const auto now = std::chrono::steady_clock::now();
    left_ -= std::min<Nanos>(now - std::exchange(asked_, now), kLongestGap);
    return left_ <= Nanos{0};
  }

 private:
  static constexpr std::chrono::milliseconds kLongestGap{100};

  Nanos left_;
  std::chrono::steady_clock::time_point asked_ = std::chrono::steady_clock::now();
};

}  // namespace skein

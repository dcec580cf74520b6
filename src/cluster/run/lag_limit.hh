#pragma once

#include <algorithm>

#include "base/time.hh"

namespace skein {

// How far a run may trail its clock before it stops. Time that it lost by standing still is excused until it
// has been made up, so only a run that goes on losing time comes to the limit.
class LagLimit {
 public:
  static constexpr Nanos kUnexcused = std::chrono::seconds{5};

  // Spans may overlap, as when several hosts tell of one wait. No instant counts twice.
  void excuse(RunTime from, RunTime until) {
    if (until <= until_) return;
    excused_ += until - std::max(from, until_);
    until_ = until;
  }

  // Call it often. A stall may have ended since `now` was read.
  void note_progress(RunTime now, RunTime progress) {
    excused_ = std::clamp(std::max(now, until_) - progress, Nanos{0}, excused_);
  }

  Nanos limit() const { return kUnexcused + excused_; }

 private:
  RunTime until_{};  // The end of the latest standstill.
  Nanos excused_{};
};

}  // namespace skein

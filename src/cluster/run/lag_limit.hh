#pragma once

#include <algorithm>

#include "base/time.hh"

namespace skein {

// How far a run may trail its clock before it stops. Time that it lost by standing still is excused until it
// has been made up, so only a run that goes on losing time comes to the limit.
class LagLimit {
 public:
  static constexpr Nanos kUnexcused = std::chrono::seconds{5};

  void excuse(Nanos span) { excused_ += span; }
  // Call it often.
  Nanos given(Nanos lag) {
    excused_ = std::clamp(lag, Nanos{0}, excused_);
    return kUnexcused + excused_;
  }

 private:
  Nanos excused_{};
};

}  // namespace skein

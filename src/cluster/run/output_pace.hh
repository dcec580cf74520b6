#pragma once

#include <algorithm>
#include <array>

#include "base/time.hh"

namespace skein {

// How fast output may go to one holder. Nothing puts frames first in the network's queues, and its rate is
// unknown, so one slice is under way at a time. What its round trip takes over the quickest so far was spent
// in a queue, and that sets the next slice's size and the rest before it.
class OutputPace {
 public:
  static constexpr size_t kLeastSlice = 1 << 10, kGreatestSlice = 8 << 10;
  // About how long a frame may have to wait behind a slice.
  static constexpr Nanos kQueueing = std::chrono::microseconds{200};

  size_t slice() const { return slice_; }

  // Takes the last slice's round trip, and returns how long to rest.
  Nanos rest_after(Nanos trip) {
    quickest_ = std::min(quickest_, trip);
    recent_[trips_++ % recent_.size()] = trip;
    const Nanos queued = std::max(Nanos{0}, std::ranges::min(recent_) - quickest_);
    slice_ = std::clamp(queued > kQueueing ? slice_ / 2 : slice_ + kStep, kLeastSlice, kGreatestSlice);
    return queued > kQueueing ? std::min(kRestPerQueueing * queued, kLongestRest) : Nanos{0};
  }

 private:
  static constexpr size_t kStep = 256;
  static constexpr int kRestPerQueueing = 3;
  static constexpr Nanos kLongestRest = std::chrono::milliseconds{100};

  size_t slice_ = kLeastSlice;
  Nanos quickest_ = Nanos::max();
  std::array<Nanos, 3> recent_{};  // The least counts, since a thread that woke late says nothing of queues.
  size_t trips_ = 0;
};

}  // namespace skein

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
  static constexpr size_t kLeastSlice = 1 << 10, kGreatestSlice = 8 << 10, kGreatestTurn = 1 << 20;
  // About how long a frame may have to wait behind a slice.
  static constexpr Nanos kQueueing = std::chrono::microseconds{200};

  size_t slice() const { return slice_; }

  // How many of the files' bytes to take for a turn of this length. A turn counts only once all of it has
  // arrived, so one that is too large for the pace would hold back newer lines.
  size_t turn(Nanos length) const {
    const double slices = to_seconds(length) / to_seconds(cycle_);
    return static_cast<size_t>(std::clamp(kCompression * slices * static_cast<double>(slice_),
                                          double{kGreatestSlice}, double{kGreatestTurn}));
  }

  // Takes the last slice's round trip, and returns how long to rest.
  Nanos rest_after(Nanos trip) {
    quickest_ = std::min(quickest_, trip);
    recent_[trips_++ % recent_.size()] = trip;
    const Nanos queued = std::max(Nanos{0}, std::ranges::min(recent_) - quickest_);
    slice_ = std::clamp(queued > kQueueing ? slice_ / 2 : slice_ + kStep, kLeastSlice, kGreatestSlice);
    const Nanos rest = queued > kQueueing ? std::min(kRestPerQueueing * queued, kLongestRest) : Nanos{0};
    cycle_ = std::max(Nanos{1}, quickest_ + queued + rest);
    return rest;
  }

 private:
  static constexpr size_t kStep = 256;
  static constexpr double kCompression = 8;  // That it allows for.
  static constexpr int kRestPerQueueing = 3;
  static constexpr Nanos kLongestRest = std::chrono::milliseconds{100};

  size_t slice_ = kLeastSlice;
  Nanos quickest_ = Nanos::max();
  Nanos cycle_ = std::chrono::milliseconds{10};  // From one slice to the next.
  std::array<Nanos, 3> recent_{};  // The least counts, since a thread that woke late says nothing of queues.
  size_t trips_ = 0;
};

}  // namespace skein

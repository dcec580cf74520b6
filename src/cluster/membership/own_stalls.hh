#pragma once

#include <algorithm>
#include <deque>

#include "base/time.hh"

namespace skein {

// When this host stood still, by its own clock.
class OwnStalls {
 public:
  // In order of time.
  void add(Nanos start, Nanos end) { stalls_.push_back({start, end}); }
  void forget_before(Nanos time) {
    while (!stalls_.empty() && stalls_.front().end <= time) stalls_.pop_front();
  }

  // How much of the time from `since` to `now` it was running.
  Nanos awake(Nanos since, Nanos now) const {
    Nanos span = now - since;
    for (auto stall = stalls_.rbegin(); stall != stalls_.rend() && stall->end > since; ++stall)
      span -= stall->end - std::max(stall->start, since);
    return span;
  }

 private:
  struct Span {
    Nanos start{}, end{};
  };

  std::deque<Span> stalls_;
};

}  // namespace skein

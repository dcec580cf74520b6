#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "base/time.hh"

namespace skein {

// A fixed number of timers, indexed by `place`, and the earliest of them. It is a tournament tree, so a
// change takes logarithmic time, and idle timers are never visited. All start at kNever.
class TimerTree {
 public:
  struct Item {
    RunTime time = kNever;
    size_t place = 0;
  };

  explicit TimerTree(size_t places) : leaves_(std::bit_ceil(places)), items_(2 * leaves_) {}

  void set(size_t place, RunTime time) {
    size_t at = leaves_ + place;
    if (items_[at].time == time) return;
    items_[at] = {time, place};
    for (at /= 2; at > 0; at /= 2) items_[at] = std::min(items_[2 * at], items_[2 * at + 1], is_sooner);
  }

  const Item& first() const { return items_[1]; }

 private:
  static bool is_sooner(const Item& a, const Item& b) { return a.time < b.time; }

  size_t leaves_;
  std::vector<Item> items_;
};

}  // namespace skein

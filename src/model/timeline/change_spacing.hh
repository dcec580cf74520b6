#pragma once

#include <algorithm>
#include <cstdint>

namespace skein {

// Any change may need a whole route table. So once changes keep coming faster than those can be solved, they
// are gathered into fewer epochs: each then holds a little later, and no epoch is late for them.
class ChangeSpacing {
 public:
  // `spacing` is the number of epochs that one may take to build.
  void note(uint64_t epoch, uint64_t spacing) {
    in_a_row_ = epoch <= newest_ + 2 * spacing ? in_a_row_ + 1 : 1;
    newest_ = std::max(newest_, epoch);
  }
  // The epoch for a change that could hold from `soonest`.
  uint64_t next(uint64_t soonest, uint64_t spacing) const {
    if (spacing <= 1 || in_a_row_ < kCrowd) return soonest;
    return soonest <= newest_ ? newest_ : std::max(soonest, newest_ + spacing);
  }

 private:
  static constexpr uint64_t kCrowd = 4;

  uint64_t newest_ = 0, in_a_row_ = 0;
};

}  // namespace skein

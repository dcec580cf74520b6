#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "base/time.hh"

namespace skein {

// Rows of a table that cannot be written until the packets that joined a queue before some time have gone.
// `write` is called with each row and its time, in order.
template <typename Row>
class Cohorts {
 public:
  void join() { ++joined_since_; }

  // The row waits for all that have joined so far.
  void close(RunTime time, Row row, const auto& write) {
    closed_.push_back({time, std::exchange(joined_since_, 0), std::move(row)});
    release(write);
  }

  void leave(RunTime joined, const auto& write) {
    const auto cohort = cohort_of(joined);
    --(cohort == closed_.end() ? joined_since_ : cohort->packets);
    release(write);
  }

  // The first that waits for a packet which joined then, if any does yet.
  Row* row_of(RunTime joined) {
    const auto cohort = cohort_of(joined);
    return cohort == closed_.end() ? nullptr : &cohort->row;
  }

 private:
  struct Cohort {
    RunTime time{};
    int64_t packets = 0;
    Row row;
  };

  auto cohort_of(RunTime joined) { return std::ranges::upper_bound(closed_, joined, {}, &Cohort::time); }

  void release(const auto& write) {
    for (; !closed_.empty() && closed_.front().packets == 0; closed_.pop_front())
      write(closed_.front().row, closed_.front().time);
  }

  std::deque<Cohort> closed_;
  int64_t joined_since_ = 0;
};

}  // namespace skein

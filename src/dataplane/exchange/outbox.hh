#pragma once

#include <deque>

#include "base/spsc_ring.hh"

namespace skein {

// A queue to one other thread whose sender never waits. What does not fit in the ring stays with the sender,
// in order, until a later flush.
template <typename T>
class Outbox {
 public:
  explicit Outbox(size_t ring_capacity) : ring_(ring_capacity) {}

  // Sender only. The next item, to be written in place.
  T& append() {
    if (T* const place = backlog_size_ == 0 ? ring_.claim() : nullptr) [[likely]]
      return *place;
    ++backlog_size_;
    return backlog_.emplace_back();
  }
  size_t backlog() const { return backlog_size_; }
  // Makes what was pushed visible. False if some of it is still waiting for room.
  bool flush() {
    for (; backlog_size_ > 0 && ring_.push(std::move(backlog_.front())); --backlog_size_)
      backlog_.pop_front();
    ring_.publish();
    return backlog_size_ == 0;
  }
  void discard_backlog() {
    backlog_.clear();
    backlog_size_ = 0;
  }

  // Receiver only.
  bool is_half_full() const { return ring_.is_half_full(); }
  [[gnu::always_inline]] void prefetch() const { ring_.prefetch(); }
  template <typename Take>
  size_t drain(Take&& take) {
    return ring_.drain(take);
  }

 private:
  SpscRing<T> ring_;
  size_t backlog_size_ = 0;
  std::deque<T> backlog_;
};

}  // namespace skein

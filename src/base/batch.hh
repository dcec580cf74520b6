#pragma once

#include <cstddef>
#include <utility>
#include <vector>

namespace skein {

// A list that a time-critical thread fills and empties over and over. Its memory is touched up front, and an
// item is written in place: building one and copying it in stalls the processor's store buffer.
template <typename T>
class Batch {
 public:
  Batch() : Batch(0) {}
  explicit Batch(size_t expected) : items_(expected + 1), end_(items_.data()), limit_(end_ + items_.size()) {}

  // The new item holds stale values.
  T& append() {
    if (end_ == limit_) [[unlikely]]
      grow();
    return *end_++;
  }
  // Lets the next `count` items be added by append_in_room(), which has no branch.
  void make_room(size_t count) {
    while (static_cast<size_t>(limit_ - end_) <= count) grow();
  }
  T& append_in_room() { return *end_++; }
  void keep_first(size_t count) { end_ = items_.data() + count; }
  void clear() { keep_first(0); }

  size_t size() const { return static_cast<size_t>(end_ - items_.data()); }
  T& operator[](size_t at) { return items_[at]; }
  const T& operator[](size_t at) const { return items_[at]; }
  T* begin() { return items_.data(); }
  T* end() { return end_; }

  Batch(Batch&&) noexcept = default;
  Batch& operator=(Batch&&) noexcept = default;

 private:
  [[gnu::noinline]] void grow() {
    const size_t count = size();
    items_.resize(2 * items_.size());
    end_ = items_.data() + count;
    limit_ = items_.data() + items_.size();
  }

  std::vector<T> items_;
  T* end_;
  T* limit_;
};

}  // namespace skein

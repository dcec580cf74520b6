#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace skein {

// A bounded queue of byte strings from any number of threads to one. A producer claims its room with one
// compare-and-swap, so it never waits for another thread.
class MessageQueue {
 public:
  explicit MessageQueue(size_t capacity_bytes);

  // Queues `head` followed by `tail`. False if there is no room.
  bool push(uint8_t tag, std::string_view head, std::string_view tail = {}) noexcept;

  // The rest is for the consumer only.

  // A mark for everything that has been pushed, or is being pushed.
  uint64_t mark() const { return claimed_.load(std::memory_order_relaxed); }
  bool has_passed(uint64_t mark) const { return consumed_.load(std::memory_order_relaxed) >= mark; }
  // False if the queue is empty, or its first message is still being written.
  bool pop(uint8_t& tag, std::string& message);

 private:
  void copy_in(uint64_t byte, std::string_view bytes) noexcept;

  // A message is one word of size and tag, never 0 and stored last, then its bytes. Free words are 0.
  std::vector<uint64_t> words_;
  uint64_t mask_;
  alignas(64) std::atomic<uint64_t> claimed_{0};
  alignas(64) std::atomic<uint64_t> consumed_{0};
};

}  // namespace skein

#include "record/message_queue.hh"

#include <algorithm>
#include <bit>
#include <cstring>

namespace skein {
namespace {

constexpr size_t kWord = sizeof(uint64_t);
constexpr uint64_t kPresent = 1U << 8;
constexpr unsigned kSizeShift = 9;

constexpr uint64_t words_for(size_t bytes) { return (bytes + kWord - 1) / kWord; }

}  // namespace

MessageQueue::MessageQueue(size_t capacity_bytes)
    : words_(std::bit_ceil(words_for(capacity_bytes))), mask_(words_.size() - 1) {}

bool MessageQueue::push(uint8_t tag, std::string_view head, std::string_view tail) noexcept {
  const size_t size = head.size() + tail.size();
  const uint64_t needed = 1 + words_for(size);
  uint64_t at = claimed_.load(std::memory_order_relaxed);
  do {
    if (at + needed > consumed_.load(std::memory_order_acquire) + words_.size()) return false;
  } while (!claimed_.compare_exchange_weak(at, at + needed, std::memory_order_relaxed));
  copy_in((at + 1) * kWord, head);
  copy_in((at + 1) * kWord + head.size(), tail);
  std::atomic_ref(words_[at & mask_]).store(size << kSizeShift | kPresent | tag, std::memory_order_release);
  return true;
}

bool MessageQueue::pop(uint8_t& tag, std::string& message) {
  uint64_t at = consumed_.load(std::memory_order_relaxed);
  const uint64_t first = std::atomic_ref(words_[at & mask_]).load(std::memory_order_acquire);
  if (first == 0) return false;
  words_[at++ & mask_] = 0;
  tag = static_cast<uint8_t>(first);
  const size_t size = first >> kSizeShift;
  message.resize(words_for(size) * kWord);
  for (size_t byte = 0; byte < size; byte += kWord, ++at) {
    std::memcpy(&message[byte], &words_[at & mask_], kWord);
    words_[at & mask_] = 0;
  }
  message.resize(size);
  consumed_.store(at, std::memory_order_release);
  return true;
}

void MessageQueue::copy_in(uint64_t byte, std::string_view bytes) noexcept {
  char* ring = reinterpret_cast<char*>(words_.data());
  const size_t ring_bytes = words_.size() * kWord;
  const size_t start = byte & (ring_bytes - 1);
  const size_t before_wrap = bytes.copy(ring + start, ring_bytes - start);
  bytes.substr(before_wrap).copy(ring, ring_bytes);
}

}  // namespace skein

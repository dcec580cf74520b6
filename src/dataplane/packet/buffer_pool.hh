#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "base/huge_array.hh"
#include "dataplane/packet/handle_audit.hh"
#include "dataplane/packet/packet.hh"
#include "model/traffic/identity.hh"

namespace skein {

// A host's buffers for synthetic packets. Workers use it through a BufferCache each.
class BufferPool {
 public:
  // Memory for `expected` buffers is made ready now, and the rest when it is first needed.
  BufferPool(uint32_t expected, uint32_t capacity);

  Identity& operator[](uint32_t buffer) { return buffers_[buffer]; }
  uint32_t capacity() const { return static_cast<uint32_t>(buffers_.size()); }

  [[no_unique_address]] PoolAudit audit;

 private:
  friend class BufferCache;

  HugeArray<Identity> buffers_;
  std::mutex mutex_;
  HugeArray<uint32_t> returned_;
  uint32_t returned_count_ = 0;
  uint32_t first_unused_ = 0;
};

// One worker's free buffers. It takes them from the pool, and returns them, in batches.
class BufferCache {
 public:
  explicit BufferCache(BufferPool& pool) : pool_(pool), free_(kLookAhead + 2 * kBatch) {}

  // Empty if the pool has run out.
  std::optional<uint32_t> take(const Identity& identity) {
    if (count_ == 0 && !refill()) [[unlikely]]
      return std::nullopt;
    --count_;
    // Another core has usually touched a free buffer's cache line last.
    __builtin_prefetch(&pool_[free_[count_]], 1);
    const uint32_t buffer = free_[kLookAhead + count_];
    pool_.audit.issue(buffer);
    pool_[buffer] = identity;
    return buffer;
  }

  void give_back(Packet packet) {
    pool_.audit.retire(packet.buffer());
    if (count_ == 2 * kBatch) [[unlikely]]
      spill();
    free_[kLookAhead + count_++] = packet.buffer();
  }

  // Taken less given back. Only the sum over a pool's caches, modulo 2^64, has a meaning.
  uint64_t held() const { return from_pool_ - count_; }

  static constexpr uint32_t kBatch = 4096;

 private:
  static constexpr uint32_t kLookAhead = 48;

  bool refill();
  void spill();

  BufferPool& pool_;
  std::vector<uint32_t> free_;  // A stack above kLookAhead entries of padding.
  uint32_t count_ = 0;
  uint64_t from_pool_ = 0;  // Less those returned to it.
};

}  // namespace skein

#pragma once

#include <mutex>
#include <span>
#include <utility>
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

  // Takes buffers from those at hand, and is small enough for a loop to keep in registers. Nothing else may
  // use the cache until finish().
  class Run {
   public:
    explicit Run(BufferCache& cache)
        : cache_(cache), buffers_(&cache.pool_[0]), top_(&cache.free_[kLookAhead] + cache.count_) {}

    size_t left() const { return static_cast<size_t>(top_ - &cache_.free_[kLookAhead]); }
    // Requires left().
    uint32_t take(const Identity& identity) {
      const uint32_t buffer = *--top_;
      // Another core has usually touched a free buffer's cache line last.
      __builtin_prefetch(&buffers_[*(top_ - kLookAhead)], 1);
      cache_.pool_.audit.issue(buffer);
      buffers_[buffer] = identity;
      return buffer;
    }
    // Returns how many it took.
    size_t finish() {
      const auto count = static_cast<uint32_t>(left());
      return std::exchange(cache_.count_, count) - count;
    }

   private:
    BufferCache& cache_;
    Identity* buffers_;
    const uint32_t* top_;
  };

  // Has at least one at hand, unless the pool has run out.
  bool make_ready() { return count_ != 0 || refill(); }

  void give_back(Packet packet) {
    pool_.audit.retire(packet.buffer());
    if (count_ == 2 * kBatch) [[unlikely]]
      spill();
    free_[kLookAhead + count_++] = packet.buffer();
  }

  void give_back(std::span<Packet> packets) {
    if (count_ + packets.size() > 2 * kBatch) [[unlikely]]
      return give_back_with_spills(packets);
    uint32_t* top = &free_[kLookAhead + count_];
    count_ += static_cast<uint32_t>(packets.size());
    for (const Packet& packet : packets) {
      pool_.audit.retire(packet.buffer());
      *top++ = packet.buffer();
    }
  }

  // Taken less given back. Only the sum over a pool's caches, modulo 2^64, has a meaning.
  uint64_t held() const { return from_pool_ - count_; }

  static constexpr uint32_t kBatch = 4096;

 private:
  static constexpr uint32_t kLookAhead = 12;

  bool refill();
  void spill();
  void give_back_with_spills(std::span<Packet> packets);

  BufferPool& pool_;
  std::vector<uint32_t> free_;  // A stack above kLookAhead entries of padding.
  uint32_t count_ = 0;
  uint64_t from_pool_ = 0;  // Less those returned to it.
};

}  // namespace skein

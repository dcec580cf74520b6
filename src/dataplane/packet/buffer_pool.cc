#include "dataplane/packet/buffer_pool.hh"

#include <algorithm>
#include <numeric>

namespace skein {

BufferPool::BufferPool(uint32_t expected, uint32_t capacity)
    : audit(capacity), buffers_(capacity), returned_(capacity) {
  buffers_.touch(std::min(expected, capacity));
  returned_.touch(std::min(expected, capacity));
}

bool BufferCache::refill() {
  const std::lock_guard lock{pool_.mutex_};
  uint32_t* const bottom = free_.data() + kLookAhead;
  if (pool_.returned_count_ > 0) {
    count_ = kBatch;
    pool_.returned_count_ -= kBatch;
    std::copy_n(&pool_.returned_[pool_.returned_count_], kBatch, bottom);
  } else {
    count_ = std::min(kBatch, pool_.capacity() - pool_.first_unused_);
    std::iota(bottom, bottom + count_, pool_.first_unused_);
    pool_.first_unused_ += count_;
  }
  from_pool_ += count_;
  return count_ > 0;
}

void BufferCache::spill() {
  const std::lock_guard lock{pool_.mutex_};
  count_ -= kBatch;
  from_pool_ -= kBatch;
  std::copy_n(&free_[kLookAhead + count_], kBatch, &pool_.returned_[pool_.returned_count_]);
  pool_.returned_count_ += kBatch;
}

void BufferCache::give_back_with_spills(std::span<Packet> packets) {
  while (!packets.empty()) {
    const std::span<Packet> some = packets.first(std::min<size_t>(packets.size(), kBatch));
    if (count_ + some.size() > 2 * kBatch) spill();
    give_back(some);
    packets = packets.subspan(some.size());
  }
}

}  // namespace skein

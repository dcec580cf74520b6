#pragma once

#include <atomic>
#include <utility>

#include "dataplane/packet/real_packet.hh"

namespace skein {

// Real packets from any number of threads to one reader at a time, in the order of posting. They are chained
// through their own buffers, so the pool is the bound, and no thread waits for another or allocates.
class RealQueue {
 public:
  explicit RealQueue(RealPool& pool) : pool_(pool) {}
  ~RealQueue() {
    close([](RealHandle) {});
  }

  // Any thread. Once the queue is closed, gives the packet back.
  [[nodiscard]] RealHandle post(RealHandle packet) noexcept {
    const uint32_t number = pool_.to_number(std::move(packet));
    for (uint32_t newest = newest_; newest != kClosed;) {
      pool_[number].next_in_queue = newest;
      if (newest_.compare_exchange_weak(newest, number)) return nullptr;
    }
    return pool_.from_number(number);
  }

  // Any thread.
  bool has_packets() const noexcept { return newest_ < kClosed; }

  // These two are for the reader. They give `take` each waiting packet.
  template <typename Take>
  void drain(Take&& take) {
    if (has_packets()) hand_out(newest_.exchange(kEnd), take);
  }
  template <typename Take>
  void close(Take&& take) {
    if (const uint32_t newest = newest_.exchange(kClosed); newest != kClosed) hand_out(newest, take);
  }

 private:
  static constexpr uint32_t kEnd = RealPool::kNoPacket, kClosed = kEnd - 1;

  template <typename Take>
  void hand_out(uint32_t newest, Take& take) {
    uint32_t oldest = kEnd;
    while (newest != kEnd) {
      pool_[newest].prefetch_fields();  // Another core wrote them. Their misses overlap with the chain's.
      const uint32_t older = std::exchange(pool_[newest].next_in_queue, oldest);
      oldest = std::exchange(newest, older);
    }
    while (oldest != kEnd) take(pool_.from_number(std::exchange(oldest, pool_[oldest].next_in_queue)));
  }

  RealPool& pool_;
  alignas(64) std::atomic<uint32_t> newest_{kEnd};
};

}  // namespace skein

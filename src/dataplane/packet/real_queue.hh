#pragma once

#include <array>
#include <atomic>
#include <utility>

#include "dataplane/packet/real_packet.hh"

namespace skein {

// Real packets from any number of threads to one reader at a time, in the order of posting. They are chained
// through their own buffers, so the pool is the bound, and no thread waits for another or allocates.
//
// Another core wrote each link of the chain. So each packet also names one that is kAhead further along, and
// the reader waits for that many at once. Posters race for those names, which serve only to fetch ahead.
class RealQueue {
 public:
  explicit RealQueue(RealPool& pool) : pool_(pool) {}
  ~RealQueue() {
    close([](RealHandle) {});
  }

  // Any thread. Once the queue is closed, gives the packet back.
  [[nodiscard]] RealHandle post(RealHandle packet) noexcept {
    const uint32_t number = pool_.to_number(std::move(packet));
    __builtin_prefetch(&chain_, 1);
    for (Chain chain = chain_; chain.newest != kClosed;) {
      std::atomic<uint32_t>& recent = recent_[chain.length % kAhead];
      pool_[number].next_in_queue = chain.newest;
      pool_[number].further_in_queue = recent.load(std::memory_order_relaxed);
      recent.store(number, std::memory_order_relaxed);
      if (chain_.compare_exchange_weak(chain, {number, chain.length + 1})) return nullptr;
    }
    return pool_.from_number(number);
  }

  // Any thread.
  bool has_packets() const noexcept { return chain_.load().newest < kClosed; }

  // These two are for the reader. They give `take` each waiting packet.
  template <typename Take>
  void drain(Take&& take) {
    if (has_packets()) hand_out(chain_.exchange({}), take);
  }
  template <typename Take>
  void close(Take&& take) {
    hand_out(chain_.exchange({kClosed}), take);
  }

 private:
  static constexpr uint32_t kEnd = RealPool::kNoPacket, kClosed = kEnd - 1;
  static constexpr uint32_t kAhead = 14;  // All that fit in one line with the chain.

  struct alignas(8) Chain {
    uint32_t newest = kEnd, length = 0;
  };

  template <typename Take>
  void hand_out(Chain chain, Take& take) {
    for (uint32_t at = 0; at < std::min(chain.length, kAhead); ++at)
      pool_[recent_[at].load(std::memory_order_relaxed)].prefetch_fields();
    uint32_t oldest = kEnd;
    for (; chain.length > 0; --chain.length) {
      RealPacket& packet = pool_[chain.newest];
      if (chain.length > kAhead) pool_[packet.further_in_queue].prefetch_fields();
      oldest = std::exchange(chain.newest, std::exchange(packet.next_in_queue, oldest));
    }
    while (oldest != kEnd) take(pool_.from_number(std::exchange(oldest, pool_[oldest].next_in_queue)));
  }

  RealPool& pool_;
  alignas(64) std::atomic<Chain> chain_{};
  std::array<std::atomic<uint32_t>, kAhead> recent_{};
};

}  // namespace skein

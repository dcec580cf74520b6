#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <unordered_map>

#include "model/link/long_queue.hh"

namespace skein {

// The LongQueues of one direction of a host's synthetic terminals. They are kept on shelves, each with its
// lock. Whoever books a terminal's packets adds to its queue, and each shelf has one worker that lets packets
// go.
class LongQueues {
 public:
  static constexpr uint32_t kShelves = 256;

  struct Shelf {
    LongQueue& add(LongQueue&& queue) {
      has_any = true;
      return by_terminal.try_emplace(queue.terminal(), std::move(queue)).first->second;
    }

    std::mutex mutex;
    std::unordered_map<uint32_t, LongQueue> by_terminal;
    std::vector<LongQueue> left_behind;  // Their terminals' later packets are another host's.
    std::vector<LongQueue::Entry> let_go;
    RunTime known_until{};  // All have been brought into the epoch that ends then.
    std::atomic<bool> has_any{false};
  };

  Shelf& shelf_of(uint32_t terminal) { return shelves_[terminal % kShelves]; }

  // For the terminal's next host, and on that one. The bytes are empty if it has no long queue.
  std::string hand_on(uint32_t terminal);
  void take_on(uint32_t terminal, std::string_view bytes);

  // Whether the shelf has packets or queues that need its worker.
  bool has_any(uint32_t shelf) const { return shelves_[shelf].has_any.load(std::memory_order_relaxed); }
  // Gives the packets whose times are now sure, if they reached their links before that time. Call it for
  // each shelf well within every LongQueue::kSkip. The cursor must stand in the epoch.
  std::vector<LongQueue::Entry> let_go(uint32_t shelf, EpochCursor& cursor, const Epoch& epoch,
                                       RunTime reached_before);

 private:
  std::array<Shelf, kShelves> shelves_;
};

}  // namespace skein

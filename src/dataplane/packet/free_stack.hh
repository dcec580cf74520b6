#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>

#include "base/huge_array.hh"

namespace skein {

// The numbers of a pool's free buffers, for any threads, of which none waits for another. It is a stack, so
// that only as many buffers are touched as are ever in use at once.
//
// Another core has written nearly every line that a taker reads, and a chain must be read a line at a time.
// So numbers that are given together are kept in one line, under the first of them.
class FreeStack {
 public:
  static constexpr size_t kBundle = 16;

  // It starts with all the numbers below `capacity`.
  explicit FreeStack(uint32_t capacity);

  void prepare_for(size_t count) { bundles_.touch(count); }

  // Fills `numbers` from the first, and returns how many. That is fewer only if no more are free.
  size_t take(std::span<uint32_t> numbers) noexcept;
  // From one to kBundle.
  void give(std::span<const uint32_t> numbers) noexcept;
  uint32_t count_taken() const noexcept { return taken_; }

 private:
  // The bundle under `number`, with so many of its others. At the bottom, all the numbers from that one on.
  struct Link {
    uint32_t number : 27;
    uint32_t is_bottom : 1;
    uint32_t others : 4;
  };
  struct alignas(64) Bundle {
    std::atomic<Link> below;
    std::array<std::atomic<uint32_t>, kBundle - 1> others;
  };
  struct alignas(8) Top {
    Link link{};
    uint32_t takes = 0;  // Tells a number that has been taken and given back from one that has stayed.
  };

  // False if it is empty.
  bool pop(Link& stack, uint32_t& number) const noexcept;

  HugeArray<Bundle> bundles_;
  alignas(64) std::atomic<Top> top_{Top{{.is_bottom = 1}}};
  std::atomic<uint32_t> taken_{0};
};

}  // namespace skein

#pragma once

#include <array>
#include <span>

#include "base/random.hh"

namespace skein {

// A terminal's draw for one satellite under the policy `spread`: the 53 bits of Random::uniform().
constexpr uint64_t spread_draw(uint64_t terminal_key, uint32_t satellite) {
  return Random{key_of(terminal_key, satellite)}.bits() >> 11;
}

// Ranks satellites by those draws, in vector code. Of two that draw the same, the earlier ranks higher.
class SpreadDraws {
 public:
  static constexpr size_t kMost = 2048;  // A position fits in the bits that a draw leaves over.

  // Requires from 1 to kMost satellites.
  SpreadDraws(uint64_t terminal_key, std::span<const uint32_t> satellites);

  // The position of the highest that has not been dropped.
  size_t top() const { return kMost - 1 - top_ % kMost; }
  // Requires that another is left.
  void drop_top();

 private:
  size_t count_;
  uint64_t top_;
  alignas(64) std::array<uint64_t, kMost> ranks_;
};

}  // namespace skein

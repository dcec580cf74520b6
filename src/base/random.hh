#pragma once

#include <cstdint>

namespace skein {

// A bijection on 64 bits in which every input bit affects every output bit (SplitMix64's constants).
constexpr uint64_t mix(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

inline constexpr uint64_t kGoldenStep = 0x9e3779b97f4a7c15;

// Folds numbers into one key.
template <typename... Numbers>
constexpr uint64_t key_of(uint64_t key, Numbers... numbers) {
  ((key = mix(key * kGoldenStep + static_cast<uint64_t>(numbers) + 1)), ...);
  return key;
}

// What a draw is for. It goes into the key, so that changing one setting leaves all other draws alone.
enum class Purpose : uint8_t {
  kPlacement,
  kRank,
  kPeer,
  kSize,
  kBirths,
  kLoss,
  kJitter,
  kOutage,
  kNotice,
  kSpread,
  kSlotRate,
  kSlotDelay,
  kLossBurst,
  kPhase,
  kFileOffset,
  kCellRate,
  kUsers,
  kSplit,
};

// A counter-based generator: its nth draw is a function of its key and n, the same on every host.
class Random {
 public:
  constexpr explicit Random(uint64_t key) : counter_(key) {}

  constexpr uint64_t bits() { return mix(counter_ += kGoldenStep); }
  // In [0, 1).
  constexpr double uniform() { return static_cast<double>(static_cast<int64_t>(bits() >> 11)) * 0x1p-53; }
  // In [0, bound).
  constexpr uint32_t below(uint32_t bound) { return static_cast<uint32_t>(((bits() >> 32) * bound) >> 32); }

 private:
  uint64_t counter_;
};

}  // namespace skein

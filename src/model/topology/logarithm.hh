#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

// libm's log and exp differ between processors, and every host must draw the same traffic. These use only
// + - * and /.
namespace skein {

inline constexpr double kLn2 = 0.6931471805599453;

// log(1 + i / 256), from the series of atanh.
inline constexpr std::array<double, 257> kLogTable = [] {
  std::array<double, 257> table{};
  for (size_t i = 0; i < table.size(); ++i) {
    const double z = static_cast<double>(i) / static_cast<double>(512 + i);
    double power = z;
    for (int odd = 1; odd < 40; odd += 2, power *= z * z) table[i] += 2 * power / odd;
  }
  return table;
}();

// The natural logarithm of a positive number, within 2e-6.
inline double portable_log(double x) {
  const auto bits = std::bit_cast<int64_t>(x);
  const size_t step = (bits >> 44) & 255;
  const double within = static_cast<double>(bits & ((int64_t{1} << 44) - 1)) * 0x1p-44;
  return static_cast<double>((bits >> 52) - 1023) * kLn2 + kLogTable[step] +
         (kLogTable[step + 1] - kLogTable[step]) * within;
}

// e^-x for x >= 0, within a part in 10^9.
inline double portable_decay(double x) {
  if (x > 700) return 0;
  const auto halvings = static_cast<int64_t>(x / kLn2);
  const double rest = static_cast<double>(halvings) * kLn2 - x;
  double sum = 1;
#pragma GCC unroll 11
  for (int term = 11; term > 0; --term) sum = 1 + sum * (rest * (1.0 / term));
  return sum * std::bit_cast<double>((1023 - halvings) << 52);
}

// A number in [1, 2), from the top 52 of 64 random bits.
inline double one_to_two(uint64_t bits) { return std::bit_cast<double>(bits >> 12 | uint64_t{1023} << 52); }

// An exponential variate with mean 1, from 64 random bits, within 4e-8. It has no table and converts no
// integer, so that a loop of them becomes vector code on any processor.
inline double exponential(uint64_t bits) {
  constexpr auto kRootHalf = std::bit_cast<uint64_t>(0.7071067811865476);
  const auto uniform = std::bit_cast<uint64_t>(2 - one_to_two(bits));
  // Doubling `uniform` this often brings it between the roots of 1/2 and 2, where the series of atanh is
  // short.
  const uint64_t doublings = (kRootHalf + (uint64_t{1} << 52) - 1 - uniform) >> 52;
  const auto near_one = std::bit_cast<double>(uniform + (doublings << 52));
  const double z = (near_one - 1) / (near_one + 1), square = z * z;
  const double series = (2 + square * (2.0 / 3)) + square * square * (2.0 / 5 + square * (2.0 / 7));
  return (std::bit_cast<double>(doublings | std::bit_cast<uint64_t>(0x1p52)) - 0x1p52) * kLn2 - z * series;
}

}  // namespace skein

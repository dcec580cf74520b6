#pragma once

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <string>
#include <utility>
#include <vector>

namespace skein {

// To three figures, such as "19.5 M" or "220 Mbit/s".
inline std::string amount(double value, std::string_view unit = {}) {
  constexpr std::array<std::string_view, 5> kPrefixes{"", "k", "M", "G", "T"};
  size_t power = 0;
  for (; value >= 999.5 && power + 1 < kPrefixes.size(); ++power) value /= 1000;
  return fmt::format("{:.3g}{}{}{}", value, power > 0 || !unit.empty() ? " " : "", kPrefixes[power], unit);
}

// Such as "1 worker" or "1,584 satellites".
inline std::string counted(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", fmt::group_digits(count), noun, count == 1 ? "" : "s");
}

inline std::string percent(double share) { return fmt::format("{:.3g}%", share < 5e-6 ? 0 : 100 * share); }

using Lines = std::vector<std::string>;

// The lines in a column, with the heading beside the first.
inline std::string headed(std::string_view heading, const Lines& lines) {
  std::string text;
  for (const std::string& line : lines) text += fmt::format("{:<12}{}\n", std::exchange(heading, ""), line);
  return text;
}

inline double down_to_two_figures(double value) {
  if (value == 0 || std::isinf(value)) return value;
  const double unit = std::pow(10, std::floor(std::log10(value)) - 1);
  return std::stod(fmt::format("{:.2g}", std::floor(value / unit) * unit));
}

}  // namespace skein

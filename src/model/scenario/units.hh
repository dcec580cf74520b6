#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace skein {

// In nanoseconds, bit/s, bytes, packets, metres, degrees, parts of 1 and mm/h.
enum class Dimension : uint8_t { kTime, kRate, kSize, kPackets, kLength, kAngle, kFraction, kRainfall };

struct Quantity {
  double value = 0;
  Dimension dimension = Dimension::kTime;

  bool operator==(const Quantity&) const = default;
};

// Reads a number and its unit, such as "220 Mbit/s".
std::optional<Quantity> parse_quantity(std::string_view text);

// How to write a quantity, for a message.
std::string_view how_to_write(Dimension dimension);

// Text from which parse_quantity gives exactly `rate_bps`.
std::string format_rate(double rate_bps);

}  // namespace skein

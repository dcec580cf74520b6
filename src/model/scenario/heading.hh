#pragma once

#include <optional>
#include <string_view>

#include "model/scenario/section.hh"

namespace skein {

// What a table's heading says besides its column's name.
struct Heading {
  std::optional<Quantity> unit;  // One of it.
  bool is_clear = true;          // False if it has something else in brackets, or two units.

  bool operator==(const Heading&) const = default;
};

// Nothing unless `heading` is `name`, with at most a unit for `range` and something in brackets: "delay",
// "delay_µs", "delayMs" or "Delay (ms)".
std::optional<Heading> read_heading(std::string_view heading, std::string_view name, const Range& range);

// The message for a cell that gives no quantity of `dimension`. `unit` is its heading's.
std::string why_no_quantity(std::string_view cell, std::string_view heading,
                            const std::optional<Quantity>& unit, Dimension dimension);

}  // namespace skein

#pragma once

#include <CLI/CLI.hpp>
#include <charconv>
#include <cstdint>

#include "base/text.hh"

namespace skein {

// For the transform() of every option that holds an integer. CLI11 alone would read 010 as 8.
inline CLI::Validator whole_number(uint64_t least = 0, uint64_t most = UINT64_MAX) {
  const std::string range = most == UINT64_MAX ? "" : std::to_string(least) + " to " + std::to_string(most);
  const auto read = [=](std::string& text) -> std::string {
    uint64_t value = 0;
    const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), value);
    if (error != std::errc{} || *rest != '\0' || value < least || value > most)
      return excerpt(text) + " will not do; write a whole number" + (range.empty() ? "" : " from " + range);
    text = std::to_string(value);
    return {};
  };
  return {read, range};
}

}  // namespace skein

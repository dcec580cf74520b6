#pragma once

#include <string>
#include <string_view>

namespace skein {

// The C library reads 010 as octal, in a number and in each part of an IPv4 address. This takes such zeros
// off. Text that is not all digits and dots stays as it is.
inline std::string without_leading_zeros(std::string_view text) {
  if (text.find_first_not_of("0123456789.") != std::string_view::npos) return std::string{text};
  std::string plain;
  for (size_t at = 0; at < text.size(); ++at) {
    const bool starts_part = plain.empty() || plain.back() == '.';
    const bool ends_part = at + 1 == text.size() || text[at + 1] == '.';
    if (text[at] != '0' || !starts_part || ends_part) plain += text[at];
  }
  return plain;
}

}  // namespace skein

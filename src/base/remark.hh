#pragma once

#include <fmt/format.h>

#include <cstdio>

namespace skein {

// Prints progress or a warning on stderr. Unlike fmt::print it does not throw if the reader has left or the
// disk is full: the work that it tells of goes on.
template <typename... Values>
void remark(fmt::format_string<Values...> format, Values&&... values) {
  std::fputs(fmt::format(format, std::forward<Values>(values)...).c_str(), stderr);
}

}  // namespace skein

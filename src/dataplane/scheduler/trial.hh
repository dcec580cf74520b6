#pragma once

#include <cstdlib>

namespace skein {
inline long trial(const char* name, long otherwise) {
  const char* const value = std::getenv(name);
  return value != nullptr ? std::atol(value) : otherwise;
}
}  // namespace skein

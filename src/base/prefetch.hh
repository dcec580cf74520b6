#pragma once

#include <cstddef>
#include <span>

namespace skein {

inline constexpr size_t kCacheLine = 64;

// Starts fetching these items' lines. GCC deletes a call to a function that only prefetches, unless it is
// inlined first.
template <typename T>
[[gnu::always_inline]] inline void prefetch_all(std::span<T> items) {
  for (size_t at = 0; at < items.size_bytes(); at += kCacheLine)
    __builtin_prefetch(reinterpret_cast<const char*>(items.data()) + at);
}

}  // namespace skein

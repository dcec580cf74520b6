#pragma once

#include <algorithm>
#include <span>

#include "base/batch.hh"
#include "base/prefetch.hh"

namespace skein {

// Memory that a worker will soon need, fetched a little at a time while it does other work. Most packets
// leave the cache between two hops, and fetching a window's worth at once would stall the processor.
class Prefetcher {
 public:
  void add(const void* address) { lines_.append() = address; }
  template <typename T>
  void add_all(std::span<T> items) {
    lines_.make_room(items.size_bytes() / kCacheLine + 1);
    for (size_t at = 0; at < items.size_bytes(); at += kCacheLine)
      lines_.append_in_room() = reinterpret_cast<const char*>(items.data()) + at;
  }

  // Fetches an equal share of what is left, when this and `later` more calls are to come.
  void fetch_share(size_t later) {
    const size_t end = next_ + (lines_.size() - next_) / (later + 1);
    for (; next_ < end; ++next_) __builtin_prefetch(lines_[next_]);
  }
  void clear() {
    lines_.clear();
    next_ = 0;
  }

 private:
  Batch<const void*> lines_{8192};
  size_t next_ = 0;
};

}  // namespace skein

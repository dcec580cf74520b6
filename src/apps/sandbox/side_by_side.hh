#pragma once

#include <deque>
#include <future>
#include <type_traits>
#include <vector>

#include "base/file_descriptor.hh"

namespace skein {

// Calls make(0) to make(count - 1), up to `most_at_once` at a time and each on a new thread, and hands the
// results in order to `take` on this one. One that gets no thread is made on this one too.
template <typename Make, typename Take>
void side_by_side(size_t count, size_t most_at_once, Make make, Take take) {
  std::deque<std::future<std::invoke_result_t<Make, size_t>>> under_way;
  for (size_t begun = 0; begun < count || !under_way.empty(); under_way.pop_front()) {
    while (begun < count && under_way.size() < most_at_once)
      under_way.push_back(std::async(std::launch::async | std::launch::deferred, make, begun++));
    take(under_way.front().get());
  }
}

// For files whose last close waits in the kernel.
inline void close_side_by_side(std::vector<FileDescriptor> files, size_t most_at_once) {
  side_by_side(
      files.size(), most_at_once, [&](size_t number) { return close(files[number].release()); }, [](int) {});
}

}  // namespace skein

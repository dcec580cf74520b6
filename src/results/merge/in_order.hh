#pragma once

#include <algorithm>
#include <deque>
#include <future>

#include "base/cgroup.hh"
#include "base/work_watch.hh"

namespace skein {

// How many items of about a megabyte are worked on at once. Short work takes few, and so little memory.
inline size_t items_at_once(size_t items) {
  constexpr size_t kFewest = 8, kMost = 32, kItemsEach = 8;
  if (items <= 1) return 1;
  return std::min<size_t>(std::clamp(items / kItemsEach, kFewest, kMost), usable_cores());
}

// Tells the thread's WorkWatch, unless the items are too few to wait for.
inline void report_items(const char* stage, size_t done, size_t items) {
  constexpr size_t kFewest = 100;
  if (items >= kFewest) WorkWatch::report({stage, static_cast<uint8_t>(100 * done / items)});
}

// Runs `work` on several items at once, and gives `take` the results in the items' order, on this thread.
template <typename Items, typename Work, typename Take>
void in_order(const Items& items, const Work& work, const Take& take, const char* stage = "merging tables") {
  const size_t threads = items_at_once(items.size());
  std::deque<std::future<decltype(work(*items.begin()))>> running;
  size_t done = 0;
  for (auto next = items.begin(); next != items.end() || !running.empty();) {
    for (; next != items.end() && running.size() <= threads; ++next)
      running.push_back(std::async(std::launch::async, std::cref(work), std::cref(*next)));
    take(running.front().get());
    running.pop_front();
    report_items(stage, ++done, items.size());
  }
}

}  // namespace skein

#pragma once

#include <map>
#include <mutex>
#include <utility>
#include <vector>

#include "dataplane/front/feed.hh"

namespace skein {

// Hot buckets move from worker to worker with each slot, and the memory for their copies follows. Otherwise
// every page of every worker would grow to the largest size. Only the background's threads use it.
class SpareLists {
 public:
  // Empties the page, and gives it room for about as many copies as the last had.
  void renew(Feed::Page& page, const Feed::Page::Sizes& last) {
    for (unsigned part = 0; part < kFrontParts; ++part) renew(page.copies[part], last[part] + last[part] / 8);
    page.summaries.clear();
  }
  // Empties the list, and gives it room for about so many.
  void renew(std::vector<Copy>& list, size_t expected) {
    constexpr size_t kFew = 64;
    list.clear();
    if (list.capacity() >= expected && list.capacity() <= 3 * expected + kFew) return;
    {
      const std::lock_guard lock{mutex_};
      if (const size_t room = list.capacity(); room != 0) by_room_.emplace(room, std::exchange(list, {}));
      if (expected == 0) return;
      if (const auto found = by_room_.lower_bound(expected); found != by_room_.end())
        list = std::move(by_room_.extract(found).mapped());
    }
    if (list.capacity() == 0) list.reserve(expected + expected / 2);
  }

 private:
  std::mutex mutex_;
  std::multimap<size_t, std::vector<Copy>> by_room_;
};

}  // namespace skein

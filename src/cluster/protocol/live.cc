#include "cluster/protocol/live.hh"

#include <algorithm>

namespace skein {

void keep_fullest(std::vector<LiveLink>& links) {
  constexpr size_t kMost = 6000;
  if (links.size() <= kMost) return;
  std::ranges::nth_element(links, links.begin() + kMost, std::greater{}, [](const LiveLink& link) {
    return std::pair{link.drops, link.millionths};
  });
  links.resize(kMost);
}

}  // namespace skein

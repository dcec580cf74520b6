#include "model/topology/link_load.hh"

#include <algorithm>

namespace skein {

void add_up(std::vector<LinkLoad>& loads) {
  std::ranges::sort(loads, {}, &LinkLoad::ends);
  size_t count = 0;
  for (const LinkLoad& more : loads) {
    if (count == 0 || loads[count - 1].ends() != more.ends()) {
      loads[count++] = more;
      continue;
    }
    LinkLoad& sum = loads[count - 1];
    for (const auto each :
         {&LinkTally::packets, &LinkTally::bytes, &LinkTally::drops, &LinkTally::dropped_bytes})
      sum.tally.*each += more.tally.*each;
    sum.rate_bps += more.rate_bps;
    sum.queue += more.queue;
  }
  loads.resize(count);
}

}  // namespace skein

#include "record/silence.hh"

#include <algorithm>
#include <functional>

namespace skein {

RunTime earliest_silence(RunTime lost, Nanos host_timeout, std::vector<HostStall> stalls) {
  RunTime since = lost - host_timeout - std::chrono::seconds{1};
  std::ranges::sort(stalls, std::greater{}, &HostStall::end);
  RunTime counted_from = lost;
  for (const HostStall& stall : stalls) {
    if (stall.end() <= since || stall.time >= counted_from) continue;
    since -= std::min(stall.end(), counted_from) - stall.time;
    counted_from = stall.time;
  }
  return since;
}

}  // namespace skein

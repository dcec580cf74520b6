#include "results/merge/handover_totals.hh"

#include <algorithm>

#include "results/merge/windows.hh"

namespace skein {

void count_handovers_until(RunTime stop, const Part& part, HostFacts& facts) {
  HostFacts before;
  read_window({&part, 1}, kKinds<AppliedEpoch>, {INT64_MIN, INT64_MAX}, [&](HostId, const Record& record) {
    if (std::get<AppliedEpoch>(record).due < stop) before.absorb(record);
  });
  for (const auto count :
       {&HostFacts::handovers, &HostFacts::cross_host_handovers, &HostFacts::most_unplaced})
    facts.*count = std::min(facts.*count, before.*count);
}

}  // namespace skein

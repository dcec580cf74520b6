#pragma once

#include <vector>

#include "dataplane/scheduler/absence_meter.hh"

namespace skein {

// What a host's threads have spent so far.
struct HostTimes {
  std::vector<ThreadTimes> forwarding;
  Nanos process_ran{0};
};

// A stretch for which a host is behind the clock. A thread's absence puts it no further behind than that
// absence is long, however long it then takes to catch up. A greater lag comes from the host's own work.
class LagSpell {
 public:
  // The host is keeping up, so whatever came before explains no later lag.
  void restart(const HostTimes& times);
  // What the lag grows by while the workers wait for something else is not of their making.
  void note(Nanos lag, bool is_workers_turn);
  bool is_self_made(const HostTimes& times) const;

 private:
  HostTimes before_;
  Nanos lag_{0}, own_lag_{0}, greatest_own_lag_{0};
};

}  // namespace skein

#pragma once

#include <map>
#include <span>
#include <string>

#include "record/waits.hh"

namespace skein {

// Gives a host's Waits the time for which applications kept its forwarding threads from their cores. The
// kernel says how long a thread waited, but not for whom, so no more is put down to applications than they
// ran. It is for a host whose applications may run on those cores.
class CrowdingMeter {
 public:
  // Shares out what they have run since the last seconds. The threads may have ended by now.
  void add_to(std::span<Waits> seconds);

 private:
  Nanos applications_ran_{0};
};

// How long this process has been held up by waiting for cores.
class CoreWaitMeter {
 public:
  // Adds the wait of whichever thread has waited longest since the last call, and returns the sum.
  Nanos read();

 private:
  std::map<std::string, Nanos> waited_;  // By each thread.
  Nanos sum_{0};
};

}  // namespace skein

#pragma once

#include <mutex>

#include "model/placement/effort.hh"
#include "record/run_records.hh"

namespace skein {

// Sums the WaitMeter's looks into the Effort by which hosts are balanced.
class EffortMeter {
 public:
  enum class Fault : uint8_t { kNotOwn, kWorkers, kLinkState };

  // For one thread at a time. `span` has passed since the last look.
  void note(Nanos span, RunTime progress, Nanos lag, Fault fault);
  // Any thread. It leaves out `busy` and `from`.
  Effort take(const Totals& totals);

 private:
  std::mutex mutex_;
  Effort sum_;
  Nanos still_{0};  // By its own fault, since the progress last moved.
  Nanos lag_{0};
};

}  // namespace skein

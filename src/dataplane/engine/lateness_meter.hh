#pragma once

#include "dataplane/engine/due_list.hh"

namespace skein {

// Counts one window's releases, and how late they were. The clock is read after the window has run, so every
// release is judged by the last of them.
class LatenessMeter {
 public:
  explicit LatenessMeter(ReleaseCounts& counts) : counts_(counts) {}

  // For a release that is not in the DueList.
  void note(RunTime due) { others_.append() = due; }
  // Offline there is no `now`.
  void stop(DueList& due, RunTime window_start, std::optional<RunTime> now);

 private:
  void judge(DueList& due, RunTime window_start, RunTime now);

  ReleaseCounts& counts_;
  Batch<RunTime> others_{4096};
};

}  // namespace skein

#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "base/task.hh"
#include "dataplane/engine/effort_meter.hh"
#include "dataplane/engine/lag_spell.hh"
#include "dataplane/exchange/engine_setup.hh"
#include "dataplane/exchange/watermarks.hh"
#include "dataplane/front/feed.hh"
#include "dataplane/scheduler/scheduler.hh"
#include "model/timeline/timeline.hh"
#include "record/waits.hh"

namespace skein {

// Finds whom a host waits for, by looking a few times a millisecond at what holds back its hindmost worker.
class WaitMeter final : public Task {
 public:
  // `feed` is null without a lead. Workers that are a whole lead ahead count as waiting for the edge.
  WaitMeter(const EngineSetup& setup, const Watermarks& watermarks, Timeline& timeline, const Feed* feed);

  // For each of the scheduler's threads, before any starts.
  void watch(const SchedulerThread& thread);

  // Closes the present second, once no thread takes turns.
  void finish();
  // Any thread. The seconds that have been closed since the last call.
  std::vector<Waits> take();
  // Any thread. It leaves out Effort::from.
  Effort take_effort(const Totals& totals);

 private:
  bool is_called(RunTime now) const noexcept override;
  RunTime turn(RunTime now) override;
  Nanos take_blocked_time();
  double take_task_share();
  ThreadTimes take_absences();
  Nanos& cause_of_wait(RunTime progress);
  const HostTimes& read_times();
  void judge_spell(const HostTimes& times);
  void close(RunTime time);

  const EngineSetup& setup_;
  const Watermarks& watermarks_;
  const Feed* feed_;
  Nanos own_lag_{0};  // A front's greatest with plenty to read, since it last kept time.
  EpochCursor cursor_;
  std::vector<const SchedulerThread*> threads_;
  std::vector<Nanos> worked_before_, blocked_before_;
  Nanos busy_before_{0}, tasks_before_{0};  // Of all the threads.
  std::atomic<std::chrono::steady_clock::time_point> last_look_{};
  RunTime closed_until_{};
  Waits present_;
  HostTimes times_;
  ThreadTimes absences_before_;
  LagSpell spell_;
  EffortMeter effort_;
  Nanos judged_{0};  // Of present_.for_workers.

  std::mutex mutex_;
  std::vector<Waits> closed_;
};

}  // namespace skein

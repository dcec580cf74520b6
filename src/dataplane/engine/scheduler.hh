#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/task.hh"
#include "dataplane/engine/worker.hh"
#include "dataplane/peers/border.hh"

namespace skein {

// One of the threads that do all of a host's time-critical work. In order of urgency, it runs
//
//   its own worker's window, once that has ended
//   the tasks of the edge and the network
//   another worker's window, if that one's thread has stalled
//   a piece of drawing births
//
// Threads past the last worker have none of their own, and draw no births, so they are always at hand.
// If there are any, the others leave the tasks to them.
class SchedulerThread {
 public:
  SchedulerThread(const EngineSetup& setup, Timeline& timeline, BirthSupply& births, Ledger& ledger,
                  const std::vector<std::unique_ptr<Worker>>& workers, unsigned number);

  // Draws the first packets.
  void prepare();
  // Returns once `finishing` is set.
  // `border` is null unless one of the tasks carries its frames.
  void run(std::span<Task* const> tasks, Border* border, const std::atomic<bool>& finishing);
  // Any thread.
  Nanos busy_time() const { return busy_time_.load(std::memory_order_relaxed); }

 private:
  void run_offline();
  void run_in_real_time();
  bool serve_tasks(RunTime now, Nanos left_for);
  bool cover_for_others(RunTime now);
  bool may_draw(RunTime due) const;
  bool draw_births();
  void rest(RunTime now, RunTime due);
  void wait_for_others();

  const EngineSetup& setup_;
  BirthSupply& births_;
  Ledger& ledger_;
  const std::vector<std::unique_ptr<Worker>>& workers_;
  const unsigned number_;
  Worker* const own_;
  std::span<Task* const> tasks_;
  Border* border_ = nullptr;
  EpochCursor cursor_;
  GeneratorScratch scratch_;
  RunTime next_round_{};  // Of the other workers.
  bool has_rested_ = false;
  std::atomic<Nanos> busy_time_{};
  unsigned fruitless_tries_ = 0;
};

}  // namespace skein

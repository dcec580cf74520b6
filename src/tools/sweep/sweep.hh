#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>

#include "tools/sweep/allocation.hh"
#include "tools/sweep/attempts.hh"
#include "tools/sweep/checks.hh"
#include "tools/sweep/input_watch.hh"
#include "tools/sweep/run_figures.hh"
#include "tools/sweep/run_queue.hh"
#include "tools/sweep/sweep_folder.hh"

namespace skein {

struct SweepOptions {
  bool redo = false;         // Finished runs are done again, unless they count.
  bool strict = false;       // Only a valid run counts.
  size_t until_counted = 0;  // A run that does not count is done again until it has had so many results.
  std::vector<std::string> ignored;  // Patterns for what is not watched in the scenario's folder.
};

// Does the runs of a plan that its folder lacks, one thread to a job, and reports on stderr.
class Sweep {
 public:
  Sweep(const SweepPlan& plan, const SweepFolder& folder, const SweepOptions& options);

  // Returns once each run has been tried, or after an interrupt. The folder then has the table.
  void run(const Jobs& jobs);

  // One for each of the plan's runs.
  const std::vector<RunFigures>& figures() const { return figures_; }
  // Once run() has returned.
  const std::vector<CheckOutcome>& checks() const { return checks_; }
  // The worst of the runs', or else that of the checks.
  int exit_status() const;

 private:
  // Called once a run no longer needs its hosts.
  using Release = std::function<void()>;

  void recall_attempts(size_t run);
  void place_attempts(size_t run);
  void note_attempt(size_t run, const RunFigures& figures);
  bool wants_another_attempt(size_t run, const RunFigures& latest) const;
  void work_at_all(const Jobs& jobs);
  void work_at(size_t job, const Job& means);
  std::optional<size_t> take(size_t job);
  void see_through(size_t job, size_t run, const Job& means, const Release& release);
  RunFigures attempt(const PlannedRun& run, const Allocation& allocation, const Release& release,
                     std::string& started_as) const;
  std::optional<RunFigures> recover(const PlannedRun& run, const Allocation& allocation) const;
  RunFigures collect(const PlannedRun& run, const Allocation& allocation, Client& client, StoredRun stored,
                     const Release& release) const;
  RunFigures figures_in(const PlannedRun& run) const;
  void count_hosts(size_t job, size_t answering);
  void give_back(size_t job, size_t run, const Unreachable& why);
  void record(size_t job, size_t run, RunFigures figures, RunQueue::Failure if_failed);
  std::vector<RunFigures> comparable_figures() const;
  void write_tables();

  const SweepPlan& plan_;
  const SweepFolder& folder_;
  const SweepOptions options_;
  std::deque<size_t> to_do_;
  std::vector<size_t> most_results_;  // For each run: how many it may come to under --until-counted.
  mutable MeasurePool measures_;
  mutable InputWatch watch_;

  std::mutex mutex_;  // Guards all below.
  std::optional<RunQueue> queue_;
  std::condition_variable run_ended_;
  std::vector<RunFigures> figures_;
  std::vector<Attempts> attempts_;
  std::vector<CheckOutcome> checks_;
  size_t ended_ = 0;
  std::chrono::steady_clock::time_point next_tables_;
};

}  // namespace skein

#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>

#include "tools/sweep/allocation.hh"
#include "tools/sweep/input_watch.hh"
#include "tools/sweep/run_figures.hh"
#include "tools/sweep/run_queue.hh"
#include "tools/sweep/sweep_folder.hh"

namespace skein {

struct SweepOptions {
  bool redo = false;    // Finished runs are done again, unless they count and this release made them.
  bool strict = false;  // A usable run does not count.
  std::vector<std::string> ignored;  // Patterns for what is not watched in the scenario's folder.
};

// Does the runs of a plan that its folder lacks, one thread to an allocation, and reports on stderr.
class Sweep {
 public:
  Sweep(const SweepPlan& plan, const SweepFolder& folder, const SweepOptions& options);

  // Returns once each run has been tried, or after an interrupt. The folder then has the table.
  void run(const std::vector<Allocation>& allocations);

  // One for each of the plan's runs.
  const std::vector<RunFigures>& figures() const { return figures_; }
  // The worst of the runs'.
  int exit_status() const;

 private:
  // Called once a run no longer needs its hosts.
  using Release = std::function<void()>;

  void work_at(size_t job, const Allocation& allocation);
  std::optional<size_t> take(size_t job);
  void see_through(size_t job, size_t run, const Allocation& allocation, const Release& release);
  RunFigures attempt(const PlannedRun& run, const Allocation& allocation, const Release& release,
                     bool& has_started) const;
  std::optional<RunFigures> recover(const PlannedRun& run, const Allocation& allocation) const;
  RunFigures collect(const PlannedRun& run, Client& client, const StoredRun& stored,
                     const Release& release) const;
  RunFigures figures_in(const PlannedRun& run, const std::string& name) const;
  void count_hosts(size_t job, size_t answering);
  void give_back(size_t job, size_t run, const Unreachable& why);
  void record(size_t job, size_t run, RunFigures figures, RunQueue::Failure if_failed);
  void write_tables() const;

  const SweepPlan& plan_;
  const SweepFolder& folder_;
  const bool strict_;
  std::deque<size_t> to_do_;
  mutable MeasurePool measures_;
  mutable InputWatch watch_;

  std::mutex mutex_;  // Guards all below.
  std::optional<RunQueue> queue_;
  std::condition_variable run_ended_;
  std::vector<RunFigures> figures_;
  size_t ended_ = 0;
  std::chrono::steady_clock::time_point next_tables_;
};

}  // namespace skein

#pragma once

#include <chrono>
#include <filesystem>
#include <span>

#include "base/cores.hh"
#include "dataplane/scheduler/thread_plan.hh"
#include "record/run_records.hh"

namespace skein {

// What this process has spent since the meter was made. A host outlives its runs, so each has its own.
class UsageMeter {
 public:
  // The run was asked for `elapsed` ago.
  explicit UsageMeter(Nanos elapsed);

  std::chrono::steady_clock::time_point asked() const { return asked_; }
  // Run time 0 is `ahead` from now.
  void mark_start(Nanos ahead);
  Usage read(Nanos clock_error);

 private:
  std::chrono::steady_clock::time_point asked_;
  Nanos cpu_before_;
  Nanos startup_{0};
  uint64_t peak_rss_bytes_ = 0;
};

// Gives a host's Waits the time that its hypervisor stole during them.
class StealMeter {
 public:
  StealMeter(Cores cores, const ThreadPlan& threads, std::filesystem::path stat_file = "/proc/stat");

  // Shares out what was stolen since the last seconds, or since the meter was made.
  void add_to(std::span<Waits> seconds);

 private:
  Cores cores_, threads_cores_;  // The second are where its forwarding threads may run.
  size_t threads_;
  std::filesystem::path stat_file_;
  std::vector<Nanos> stolen_;  // From each of `cores_`.
};

}  // namespace skein

#include "cluster/run/usage.hh"

#include <algorithm>
#include <fstream>
#include <numeric>
#include <string>
#include <utility>

#include "base/core_times.hh"
#include "base/system_clocks.hh"

namespace skein {
namespace {

Nanos process_cpu() { return read_clock(CLOCK_PROCESS_CPUTIME_ID); }

// 0 if it cannot be read just now, as when no descriptor is free.
uint64_t peak_rss_bytes() {
  std::ifstream status{"/proc/self/status"};
  std::string label;
  while (status >> label && label != "VmHWM:") {
  }
  uint64_t kibibytes = 0;
  status >> kibibytes;
  return kibibytes * 1024;
}

}  // namespace

UsageMeter::UsageMeter(Nanos elapsed)
    : asked_(std::chrono::steady_clock::now() - elapsed), cpu_before_(process_cpu()) {
  // Resets the peak: see proc(5).
  std::ofstream("/proc/self/clear_refs") << 5;
}

void UsageMeter::mark_start(Nanos ahead) { startup_ = std::chrono::steady_clock::now() + ahead - asked_; }

Usage UsageMeter::read(Nanos clock_error) {
  peak_rss_bytes_ = std::max(peak_rss_bytes_, peak_rss_bytes());
  return {.startup = startup_,
          .wall = std::chrono::steady_clock::now() - asked_,
          .cpu = process_cpu() - cpu_before_,
          .peak_rss_bytes = peak_rss_bytes_,
          .clock_error = clock_error};
}

StealMeter::StealMeter(Cores cores, const ThreadPlan& threads, std::filesystem::path stat_file)
    : cores_(std::move(cores)),
      threads_cores_(threads.shares_cores() ? cores_ : threads.own_cores),
      threads_(threads.threads()),
      stat_file_(std::move(stat_file)),
      stolen_(stolen_times(cores_, stat_file_)) {}

// Threads that are not pinned are taken to have been on the cores that lost most.
void StealMeter::add_to(std::span<Waits> seconds) {
  if (seconds.empty()) return;
  const std::vector<Nanos> before = std::exchange(stolen_, stolen_times(cores_, stat_file_));
  Nanos from_all{0};
  std::vector<Nanos> losses;
  for (size_t core = 0; core < cores_.size(); ++core) {
    const Nanos loss = std::max(Nanos{0}, stolen_[core] - before[core]);
    from_all += loss;
    if (std::ranges::count(threads_cores_, cores_[core]) > 0) losses.push_back(loss);
  }
  std::ranges::sort(losses, std::greater{});
  losses.resize(threads_);
  for (Waits& second : seconds) {
    second.stolen = from_all / std::ssize(seconds);
    second.stolen_from_threads = std::reduce(losses.begin(), losses.end()) / std::ssize(seconds);
  }
}

}  // namespace skein

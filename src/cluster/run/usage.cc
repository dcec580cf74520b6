#include "cluster/run/usage.hh"

#include <algorithm>
#include <fstream>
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

StealMeter::StealMeter(Cores cores) : cores_(std::move(cores)), stolen_(stolen_time(cores_)) {}

void StealMeter::add_to(std::span<Waits> seconds) {
  if (seconds.empty()) return;
  const Nanos before = std::exchange(stolen_, stolen_time(cores_));
  for (Waits& second : seconds) second.stolen = std::max(Nanos{0}, stolen_ - before) / std::ssize(seconds);
}

}  // namespace skein

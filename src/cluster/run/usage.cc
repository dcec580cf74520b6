#include "cluster/run/usage.hh"

#include <ctime>
#include <fstream>
#include <string>
#include <utility>

#include "base/files.hh"
#include "base/stolen_time.hh"

namespace skein {
namespace {

Nanos process_cpu() {
  timespec time{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + Nanos{time.tv_nsec};
}

uint64_t peak_rss_bytes() {
  constexpr std::string_view kLabel = "VmHWM:";
  const std::string status = read_file("/proc/self/status");
  const size_t at = status.find(kLabel);
  return at == std::string::npos ? 0 : std::stoull(status.substr(at + kLabel.size())) * 1024;
}

}  // namespace

UsageMeter::UsageMeter(Nanos elapsed)
    : asked_(std::chrono::steady_clock::now() - elapsed), cpu_before_(process_cpu()) {
  // Resets the peak: see proc(5).
  std::ofstream("/proc/self/clear_refs") << 5;
}

void UsageMeter::mark_start(Nanos ahead) { startup_ = std::chrono::steady_clock::now() + ahead - asked_; }

Usage UsageMeter::read(Nanos clock_error) const {
  return {.startup = startup_,
          .wall = std::chrono::steady_clock::now() - asked_,
          .cpu = process_cpu() - cpu_before_,
          .peak_rss_bytes = peak_rss_bytes(),
          .clock_error = clock_error};
}

StealMeter::StealMeter(Cores cores) : cores_(std::move(cores)), stolen_(stolen_time(cores_)) {}

void StealMeter::add_to(std::span<Waits> seconds) {
  if (seconds.empty()) return;
  const Nanos before = std::exchange(stolen_, stolen_time(cores_));
  for (Waits& second : seconds) second.stolen = std::max(Nanos{0}, stolen_ - before) / std::ssize(seconds);
}

}  // namespace skein

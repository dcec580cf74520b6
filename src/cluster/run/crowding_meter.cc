#include "cluster/run/crowding_meter.hh"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <utility>
#include <vector>

#include "base/courtesy.hh"
#include "base/idle_poller.hh"

// See proc(5). A thread or a process may end at any moment, and its files then read as empty.
namespace skein {
namespace {

const std::filesystem::path kProcesses = "/proc";

std::vector<std::filesystem::path> threads_of(const std::filesystem::path& process) {
  std::vector<std::filesystem::path> threads;
  std::error_code gone;
  for (std::filesystem::directory_iterator at{process / "task", gone}, end; at != end; at.increment(gone))
    threads.push_back(at->path());
  return threads;
}

Nanos wait_for_cores(const std::filesystem::path& thread) {
  int64_t ran_ns = 0, waited_ns = 0;
  std::ifstream{thread / "schedstat"} >> ran_ns >> waited_ns;
  return Nanos{waited_ns};
}

// With that of the children that it has reaped. Its name, in brackets, may hold anything.
Nanos processor_time_of(const std::filesystem::path& process) {
  constexpr int kFieldsBeforeTimes = 11, kTimes = 4;
  std::string line, skipped;
  std::getline(std::ifstream{process / "stat"}, line, '\0');
  if (line.find(fmt::format("({})", IdlePoller::kName)) != std::string::npos) return Nanos{0};
  std::istringstream fields{line.substr(line.rfind(')') + 1)};
  for (int field = 0; field < kFieldsBeforeTimes; ++field) fields >> skipped;
  int64_t sum = 0, ticks = 0;
  for (int field = 0; field < kTimes && fields >> ticks; ++field) sum += ticks;
  return Nanos{std::chrono::seconds{1}} / ::sysconf(_SC_CLK_TCK) * sum;
}

// A host's only descendants that work are its sandbox and the applications in it.
Nanos descendants_ran() {
  Nanos sum{0};
  for (std::vector<std::filesystem::path> parents{kProcesses / "self"}; !parents.empty();) {
    const std::vector<std::filesystem::path> threads = threads_of(parents.back());
    parents.pop_back();
    for (const std::filesystem::path& thread : threads) {
      std::ifstream children{thread / "children"};
      for (std::string child; children >> child;)
        sum += processor_time_of(parents.emplace_back(kProcesses / child));
    }
  }
  return sum;
}

Nanos rise(Nanos& last, Nanos now) { return std::max(Nanos{0}, now - std::exchange(last, now)); }

}  // namespace

void CrowdingMeter::add_to(std::span<Waits> seconds) {
  if (seconds.empty()) return;
  const Courtesy courtesy;
  Nanos unspent = rise(applications_ran_, descendants_ran());
  for (Waits& second : seconds) {
    second.crowded = std::min(second.queued, unspent);
    unspent -= second.crowded;
  }
}

Nanos CoreWaitMeter::read() {
  const Courtesy courtesy;
  std::map<std::string, Nanos> before = std::exchange(waited_, {});
  Nanos longest{0};
  for (const std::filesystem::path& thread : threads_of(kProcesses / "self")) {
    const std::string number = thread.filename();
    longest = std::max(longest, (waited_[number] = wait_for_cores(thread)) - before[number]);
  }
  return sum_ += longest;
}

}  // namespace skein

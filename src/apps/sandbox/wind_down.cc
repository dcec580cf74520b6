#include "apps/sandbox/wind_down.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <utility>
#include <vector>

#include "apps/sandbox/named_pipes.hh"
#include "apps/sandbox/one_interrupt.hh"
#include "apps/sandbox/processes.hh"
#include "base/errors.hh"

namespace skein {
namespace {

constexpr std::chrono::milliseconds kLookInterval{50};
// For a reader whose writer had to be killed.
constexpr std::chrono::milliseconds kTimeToFlush{500};
// Below a parent that never sleeps.
constexpr Nanos kLongestHold = std::chrono::seconds{1};
constexpr std::chrono::seconds kLeastGraceOfCables{2};

struct Process {
  pid_t id = 0, group = 0;
  bool is_fed = false;  // Its standard input is a pipe that some process in here may write to.
  bool reads_by_name = false, is_fed_by_name = false;  // As named_pipe_readers() has it.

  bool is_reader() const { return is_fed || reads_by_name; }
};

// The kernel is asked, since a search of the writers' descriptors misses one that a shell is just moving.
bool input_has_writer(pid_t process) {
  const std::string path = fmt::format("/proc/{}/fd/0", process);
  pollfd input{.fd = open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC)};
  if (input.fd < 0) return false;
  const bool has_hung_up = poll(&input, 1, 0) > 0;
  close(input.fd);
  return !has_hung_up;
}

std::vector<Process> other_processes(const std::set<std::string>& hosts_pipes, bool with_named_pipes) {
  const std::vector<pid_t> ids = other_process_ids();
  const std::map<pid_t, bool> named = with_named_pipes ? named_pipe_readers(ids) : std::map<pid_t, bool>{};
  std::vector<Process> processes;
  for (const pid_t id : ids) {
    const std::string input = pipe_at(id, STDIN_FILENO);
    const auto reader = named.find(id);
    processes.push_back({.id = id,
                         .group = getpgid(id),
                         .is_fed = !input.empty() && !hosts_pipes.contains(input) && input_has_writer(id),
                         .reads_by_name = reader != named.end(),
                         .is_fed_by_name = reader != named.end() && reader->second});
  }
  return processes;
}

// What shows that a pipe is part of a pipeline.
struct Plumbing {
  std::set<std::string> outputs;  // Some process's standard output or error.
  std::set<pid_t> readers;        // They get no SIGINT, so none is waiting for a child to die of it.
};

Plumbing plumbing_of(const std::vector<Process>& processes) {
  Plumbing plumbing;
  for (const Process& process : processes) {
    plumbing.outputs.insert({pipe_at(process.id, STDOUT_FILENO), pipe_at(process.id, STDERR_FILENO)});
    if (process.is_reader()) plumbing.readers.insert(process.id);
  }
  return plumbing;
}

// Whether its input is no pipeline's, and it or an ancestor holds that open.
bool is_driven(pid_t reader, const Plumbing& plumbing) {
  const std::string input = pipe_at(reader, STDIN_FILENO);
  if (plumbing.outputs.contains(input)) return false;
  for (pid_t holder = reader; holder > 1; holder = parent_of(holder)) {
    if (holder != reader && plumbing.readers.contains(holder)) continue;
    for (const int descriptor : descriptors_of(holder)) {
      struct stat link {};
      if (descriptor > STDERR_FILENO && pipe_at(holder, descriptor) == input &&
          lstat(fmt::format("/proc/{}/fd/{}", holder, descriptor).c_str(), &link) == 0 &&
          (link.st_mode & S_IWUSR) != 0)
        return true;
    }
  }
  return false;
}

// Signalling all, or a whole group, also reaches a process that has been forked since the list was made.
void signal_all_but_readers(const std::vector<Process>& processes, int number) {
  std::set<pid_t> with_readers, targets;
  for (const Process& process : processes) {
    if (process.is_reader()) with_readers.insert(process.group);
  }
  for (const Process& process : processes) {
    if (process.is_reader()) continue;
    targets.insert(process.group > 1 && !with_readers.contains(process.group) ? -process.group : process.id);
  }
  if (with_readers.empty()) targets = {-1};
  for (const pid_t target : targets) kill(target, number);
}

}  // namespace

WindDown::WindDown(Nanos grace, std::set<std::string> hosts_pipes, const Lineages& lineages,
                   std::set<uint64_t> cables, std::set<pid_t> keepers)
    : longest_hold_(std::min(kLongestHold, grace / 8)),
      hosts_pipes_(std::move(hosts_pipes)),
      lineages_(lineages),
      cables_(std::move(cables)),
      keepers_(std::move(keepers)) {
  ensure(getpid() == 1, "the sandbox has its own PID namespace");
  const std::vector<Process> processes = other_processes(hosts_pipes_, true);
  const Plumbing plumbing = plumbing_of(processes);
  std::set<pid_t> targets;
  for (const Process& process : processes) {
    if (!process.is_reader() && !keepers_.contains(process.id)) targets.insert(process.id);
  }
  interrupt_once(targets, longest_hold_, [&] { signal_all_but_readers(processes, SIGINT); });
  kill_time_ = Clock::now() + grace;
  cables_kill_time_ = Clock::now() + kLeastGraceOfCables;
  half_time_ = kill_time_ - grace / 2;
  for (const Process& process : processes) {
    if (!process.is_reader()) continue;
    readers_[process.id] =
        process.is_fed && is_driven(process.id, plumbing) ? half_time_ : Clock::time_point::max();
    has_named_pipes_ = has_named_pipes_ || process.reads_by_name;
  }
}

void WindDown::advance() {
  const Clock::time_point now = Clock::now();
  if (now >= kill_time_) {
    kill_processes(std::exchange(has_killed_writers_, true));
    kill_time_ = Clock::now() + kTimeToFlush;
  } else if (!readers_.empty() && now >= next_look_) {
    interrupt_starved_readers();
    if (has_named_pipes_ && now >= half_time_) end_deaf_writers();
    next_look_ = Clock::now() + kLookInterval;
  }
}

void WindDown::interrupt_starved_readers() {
  const std::vector<Process> processes = other_processes(hosts_pipes_, has_named_pipes_);
  const Clock::time_point now = Clock::now();
  std::set<pid_t> starved;
  for (const Process& process : processes) {
    const auto reader = readers_.find(process.id);
    if (reader == readers_.end()) continue;
    if (process.is_fed_by_name) {
      reader->second = Clock::time_point::max();  // An earlier look may have missed its writer.
    } else if (!process.is_fed) {
      reader->second = std::min(reader->second, now + (kill_time_ - now) / 2);
    }
    if (now < reader->second) continue;
    starved.insert(process.id);
    readers_.erase(reader);
  }
  interrupt_once(starved, longest_hold_, [&] {
    for (const pid_t reader : starved) kill(reader, SIGINT);
  });
}

// A writer that is itself a reader is left to pass on what it holds.
void WindDown::end_deaf_writers() {
  const std::vector<Process> processes = other_processes(hosts_pipes_, true);
  std::set<pid_t> waiting;
  for (const Process& process : processes) {
    if (process.is_fed_by_name && readers_.contains(process.id) && !ignores_signal(process.id, SIGINT))
      waiting.insert(process.id);
  }
  const std::set<pid_t> writers = writers_behind(waiting, other_process_ids());
  for (const Process& process : processes) {
    if (writers.contains(process.id) && !process.is_reader() && !readers_.contains(process.id) &&
        ignores_signal(process.id, SIGINT) && terminated_.insert(process.id).second)
      kill(process.id, SIGTERM);
  }
}

void WindDown::kill_processes(bool readers_too) {
  std::vector<Process> processes = other_processes(hosts_pipes_, has_named_pipes_);
  // With no reader left, the signal goes to all.
  std::erase_if(processes, [&](const Process& process) { return keepers_.contains(process.id); });
  for (Process& process : processes) {
    if (readers_too) process = {process.id, process.group};
    const std::optional<uint64_t> launch = lineages_.launch_of(process.id);
    if (!launch) continue;
    if (cables_.contains(*launch) && Clock::now() < cables_kill_time_) process.is_fed = true;
    if (!process.is_reader()) killed_.insert(*launch);
  }
  signal_all_but_readers(processes, SIGKILL);
}

}  // namespace skein

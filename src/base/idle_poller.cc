#include "base/idle_poller.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <hwy/cache_control.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <system_error>
#include <thread>

#include "base/cgroup.hh"
#include "base/core_times.hh"
#include "base/file_descriptor.hh"
#include "base/process.hh"
#include "base/session_priority.hh"

namespace skein {
namespace {

constexpr std::string_view kPollerArgument = "--poll-idle-cores";

// It yields because a thread of another session that wakes may otherwise wait for the next tick.
void poll_on(unsigned core) try {
  name_and_pin_thread(IdlePoller::kName.data(), {core});
  const sched_param none{};
  if (::sched_setscheduler(0, SCHED_IDLE, &none) != 0) return;
  for (;; ::sched_yield()) {
    constexpr int kPauses = 20;  // They leave the processor to an SMT sibling.
    for (int pause = 0; pause < kPauses; ++pause) hwy::Pause();
  }
} catch (const std::system_error&) {
  return;  // That core is no longer this user's.
}

}  // namespace

bool IdlePoller::would_help(const Cores& cores) {
  constexpr rlim_t kAmpleTasks = 1000;
  const CgroupLimits limits = cgroup_limits();
  rlimit tasks{};
  ::getrlimit(RLIMIT_NPROC, &tasks);
  const bool has_tasks =
      tasks.rlim_cur >= kAmpleTasks && limits.free_tasks.value_or(kAmpleTasks) >= kAmpleTasks;
  return has_tasks && !limits.cores && stolen_time(cores) > Nanos{0};
}

IdlePoller::IdlePoller(const Cores& cores) {
  try {
    const FileDescriptor nowhere{::open("/dev/null", O_RDWR | O_CLOEXEC), "open /dev/null"};
    process_ = spawn({"skein", std::string{kPollerArgument}, fmt::format("{}", fmt::join(cores, ",")),
                      std::to_string(::getpid())},
                     {.in = nowhere.get(),
                      .out = nowhere.get(),
                      .err = nowhere.get(),
                      .own_session = true,
                      .program = "/proc/self/exe"});
  } catch (const std::exception&) {
    process_ = 0;
  }
}

// On a busy machine its threads could take seconds to be given a core to end on, so another thread waits.
IdlePoller::~IdlePoller() {
  if (process_ == 0) return;
  ::kill(process_, SIGKILL);
  const auto reap = [process = process_] { TEMP_FAILURE_RETRY(::waitpid(process, nullptr, 0)); };
  try {
    std::thread{reap}.detach();
  } catch (const std::system_error&) {
    reap();
  }
}

void become_idle_poller_if_asked(int argc, char** argv) {
  if (argc != 4 || argv[1] != kPollerArgument) return;
  std::vector<std::jthread> pollers;
  try {
    name_and_pin_thread(IdlePoller::kName.data(), {});
    if (!put_session_last()) ::_exit(0);
    for (const unsigned core : parse_cores(argv[2])) pollers.emplace_back(poll_on, core);
    while (std::to_string(::getppid()) == argv[3])
      std::this_thread::sleep_for(std::chrono::milliseconds{100});
  } catch (const std::exception&) {
    ::_exit(1);
  }
  ::_exit(0);
}

}  // namespace skein

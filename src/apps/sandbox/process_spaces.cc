#include "apps/sandbox/process_spaces.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/errors.hh"

namespace skein {
namespace {

constexpr int kCloseSpace = SIGPWR;

// The C library does not know of its birth, so it makes only system calls.
[[noreturn]] void keep_space(std::span<const int> /*files*/) {
  syscall(SYS_close_range, 0, ~0U, 0);
  prctl(PR_SET_NAME, "skein-keeper");
  std::signal(SIGCHLD, SIG_IGN);
  sigset_t wanted;
  sigemptyset(&wanted);
  sigaddset(&wanted, kCloseSpace);
  // A sender above the namespace has no number in it.
  for (siginfo_t sent{}; sigwaitinfo(&wanted, &sent) < 0 || sent.si_pid != 0;) continue;
  while (kill(-1, 0) == 0) std::this_thread::sleep_for(std::chrono::milliseconds{10});
  _exit(0);
}

pid_t fork_into_new_space() {
  return static_cast<pid_t>(syscall(SYS_clone, CLONE_NEWPID | SIGCHLD, nullptr, nullptr, nullptr, nullptr));
}

FileDescriptor space_of(pid_t process) {
  return {open(fmt::format("/proc/{}/ns/pid", process).c_str(), O_RDONLY | O_CLOEXEC),
          "cannot start a process"};
}

}  // namespace

ProcessSpaces::ProcessSpaces(size_t count, const LeanFork& lean_fork) {
  while (keepers_.size() < count) keepers_.push_back(lean_fork({}, keep_space, fork_into_new_space));
}

pid_t ProcessSpaces::fork_into(size_t space) const {
  const FileDescriptor own = space_of(getpid()), wanted = space_of(keepers_.at(space));
  if (setns(wanted.get(), CLONE_NEWPID) < 0) return -1;
  const pid_t process = fork();
  if (process != 0)
    ensure(setns(own.get(), CLONE_NEWPID) == 0, "a thread can return to its own PID namespace");
  return process;
}

void ProcessSpaces::close() const {
  for (const pid_t keeper : keepers_) kill(keeper, kCloseSpace);
}

}  // namespace skein

#include "apps/sandbox/root_drops.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/audit.h>
#include <linux/seccomp.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <bit>
#include <cerrno>
#include <csignal>
#include <cstddef>
#include <cstdio>

#include "base/file_descriptor.hh"

namespace skein {
namespace {

static_assert(std::endian::native == std::endian::little, "a filter reads an argument's first half");

// The count is how far this limit is below its ceiling. Linux does not enforce it, and children inherit it.
constexpr auto kCounter = RLIMIT_RSS;
constexpr rlim_t kMostDrops = 16;

void explain_loop(pid_t process, uint32_t user) {
  const int opened = open(fmt::format("/proc/{}/fd/2", process).c_str(),
                          O_WRONLY | O_APPEND | O_NONBLOCK | O_NOCTTY | O_CLOEXEC);
  if (opened < 0) return;
  dprintf(FileDescriptor{opened, "open a log"}.get(),
          "skein: this program gives up root again and again, since users change only if root runs skein; "
          "give the application user = \"%u\"\n",
          user);
}

}  // namespace

std::vector<sock_filter> steps_for_root_drops(uint32_t action) {
  constexpr uint32_t kUserOfSetuid = offsetof(seccomp_data, args),
                     kSavedUser = kUserOfSetuid + 2 * sizeof(uint64_t);
  return {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, arch)),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, __AUDIT_ARCH_64BIT, 0, 9),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_setuid, 0, 2),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kUserOfSetuid),
      BPF_STMT(BPF_JMP | BPF_JA, 2),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_setresuid, 0, 4),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kSavedUser),
      // It is neither root, nor left as it is.
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, UINT32_MAX, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, action),
  };
}

bool is_root_drop(const seccomp_notif& call) {
  return call.data.nr == SYS_setuid || call.data.nr == SYS_setresuid;
}

void start_counting_root_drops() {
  rlimit count{};
  check_call(getrlimit(kCounter, &count), "read a limit");
  count.rlim_cur = count.rlim_max;
  check_call(setrlimit(kCounter, &count), "set a limit");
}

int count_root_drop(const seccomp_notif& call) {
  const auto thread = static_cast<pid_t>(call.pid);
  rlimit count{};
  // Each of a process's threads makes the call, so only the first's counts.
  if (tgkill(thread, thread, 0) < 0 || prlimit(thread, kCounter, nullptr, &count) < 0) return 0;
  if (count.rlim_max - count.rlim_cur == kMostDrops) {
    explain_loop(thread, static_cast<uint32_t>(call.data.args[call.data.nr == SYS_setuid ? 0 : 2]));
    return EPERM;
  }
  --count.rlim_cur;
  prlimit(thread, kCounter, &count, nullptr);
  return 0;
}

}  // namespace skein

#include "apps/sandbox/blocking_output.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <array>
#include <bit>
#include <fstream>
#include <optional>
#include <vector>

#include "apps/sandbox/root_drops.hh"

namespace skein {
namespace {

constexpr uint32_t place_of_argument(size_t number) {
  return static_cast<uint32_t>(offsetof(seccomp_data, args) + number * sizeof(uint64_t)) +
         (std::endian::native == std::endian::big ? 4 : 0);
}

// It means nothing to a pipe. A program passes a descriptor's old flags back with the new, so the filter
// knows a marked pipe under any number. What is opened by name differs, since it has O_LARGEFILE too.
constexpr int kOutputMark = O_NOATIME;

// A filter for requests not to block. It ignores one that is for descriptor 1 or 2 and bears the mark. With
// only one of those signs a request gets `action`, since a program can give its output's flags to a socket.
std::array<sock_filter, 26> filter_requests(uint32_t action) {
  constexpr uint32_t kIoctl32 = 54, kFcntl32 = 55, kLongFcntl32 = 221;  // The same on x86 and ARM.
  return {{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, arch)),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, __AUDIT_ARCH_64BIT, 4, 0),
      // A 32-bit program.
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kIoctl32, 5, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kFcntl32, 6, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kLongFcntl32, 5, 19),
      // A 64-bit one.
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_ioctl, 1, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fcntl, 2, 16),
      // ioctl.
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, place_of_argument(1)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, FIONBIO, 10, 14),
      // fcntl.
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, place_of_argument(1)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, F_SETFL, 0, 12),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, place_of_argument(2)),
      BPF_STMT(BPF_ALU | BPF_AND | BPF_K, ~uint32_t{O_APPEND}),  // GNU make sets it on its output.
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, O_WRONLY | kOutputMark | O_NONBLOCK, 0, 4),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, place_of_argument(0)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, STDOUT_FILENO, 1, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, STDERR_FILENO, 0, 5),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, O_NONBLOCK, 0, 4),
      // Either has asked not to block, without the mark.
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, place_of_argument(0)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, STDOUT_FILENO, 1, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, STDERR_FILENO, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, action),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
}

// Where the kernel refuses a listener, as it does if a container's manager has one, this gives nothing, and
// the filter itself answers every request with success.
FileDescriptor intercept_requests(bool hears_root_drops) {
  auto steps = filter_requests(SECCOMP_RET_USER_NOTIF);
  std::vector<sock_filter> heard;
  if (hears_root_drops) heard = steps_for_root_drops(SECCOMP_RET_USER_NOTIF);
  heard.insert(heard.end(), steps.begin(), steps.end());
  sock_fprog program{static_cast<uint16_t>(heard.size()), heard.data()};
  // TSYNC_ESRCH only makes Linux before 5.7 refuse, since not all of those can let a call go on. Linux before
  // 5.19 lacks the flag that keeps signals from a call which has been received.
  constexpr auto kFlags =
      SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_SPEC_ALLOW | SECCOMP_FILTER_FLAG_TSYNC_ESRCH;
  for (const unsigned long shield : {SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV, 0UL}) {
    const auto listener =
        static_cast<int>(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, kFlags | shield, &program));
    if (listener >= 0) return {listener, "listen to system calls"};
  }
  steps = filter_requests(SECCOMP_RET_ERRNO);
  program = {steps.size(), steps.data()};
  check_call(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program),
             "install the seccomp filter that keeps applications' output whole");
  return {};
}

// FIONBIO also clears the flag, which a program may have set through a copy of the descriptor.
bool asks_to_block(const seccomp_notif& call) {
  int is_on = 1;
  const iovec here{&is_on, sizeof is_on}, there{std::bit_cast<void*>(call.data.args[2]), sizeof is_on};
  if (static_cast<uint32_t>(call.data.args[1]) == FIONBIO)
    process_vm_readv(static_cast<pid_t>(call.pid), &here, 1, &there, 1, 0);
  return is_on == 0;
}

// 0 if the descriptor is closed. A process that is not dumpable, as after it has gained a capability, has a
// folder `fd` that only the machine's root may enter. From Linux 5.14, `fdinfo` is open to a namespace's too.
std::optional<ino_t> inode_behind(uint32_t process, int descriptor) {
  struct stat status {};
  if (stat(fmt::format("/proc/{}/fd/{}", process, descriptor).c_str(), &status) == 0 || errno == ENOENT)
    return status.st_ino;
  std::ifstream facts{fmt::format("/proc/{}/fdinfo/{}", process, descriptor)};
  for (std::string word; facts >> word;) {
    if (ino_t inode = 0; word == "ino:" && facts >> inode) return inode;
  }
  return std::nullopt;
}

}  // namespace

BlockingOutput::BlockingOutput(bool hears_root_drops) : listener_(intercept_requests(hears_root_drops)) {}

void BlockingOutput::keep(const FileDescriptor& output) {
  struct stat status {};
  if (fstat(output.get(), &status) < 0 || !S_ISFIFO(status.st_mode)) return;
  pipes_.insert(status.st_ino);
  fcntl(output.get(), F_SETFL, kOutputMark);
}

void BlockingOutput::answer(const std::function<bool(pid_t)>& poses_as_root) const {
  seccomp_notif call{};
  if (ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_RECV, &call) < 0) return;  // A signal took it back.
  seccomp_notif_resp answer{.id = call.id};
  if (is_root_drop(call) && poses_as_root(static_cast<pid_t>(call.pid))) {
    answer.error = -count_root_drop(call);
  } else if (is_root_drop(call) || !is_kept(call) || asks_to_block(call)) {
    answer.flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE;
  }
  ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_SEND, &answer);
}

// In doubt, no output is put at risk.
bool BlockingOutput::is_kept(const seccomp_notif& call) const {
  const std::optional<ino_t> inode = inode_behind(call.pid, static_cast<int>(call.data.args[0]));
  return !inode || pipes_.contains(*inode);
}

}  // namespace skein

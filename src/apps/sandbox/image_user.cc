#include "apps/sandbox/image_user.hh"

#include <grp.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstddef>
#include <fstream>
#include <vector>

#include "apps/sandbox/capabilities.hh"
#include "apps/sandbox/root_drops.hh"
#include "apps/sandbox/root_space.hh"
#include "base/errors.hh"
#include "base/files.hh"

namespace skein {
namespace {

#ifdef __aarch64__
constexpr uint32_t kOwnCalls = AUDIT_ARCH_AARCH64;
#else
constexpr uint32_t kOwnCalls = AUDIT_ARCH_X86_64;
#endif

uint64_t count_mapped_ids() {
  std::ifstream map{"/proc/self/uid_map"};
  uint64_t total = 0;
  for (uint64_t inner = 0, outer = 0, count = 0; map >> inner >> outer >> count;) total += count;
  return total;
}

// Each of these calls returns 0 at once. The kernel remembers that the rest are allowed.
void pose_as_root(bool init_listens) {
  std::vector<uint32_t> calls{SYS_getuid,    SYS_geteuid,   SYS_getgid,   SYS_getegid, SYS_setuid,
                              SYS_setgid,    SYS_setreuid,  SYS_setregid, SYS_fchown,  SYS_fchownat,
                              SYS_setresuid, SYS_setresgid, SYS_setgroups};
#ifdef SYS_chown
  calls.insert(calls.end(), {SYS_chown, SYS_lchown});
#endif
  std::vector<sock_filter> steps{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, arch)),
                                 BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kOwnCalls, 1, 0),
                                 BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
                                 BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  for (const uint32_t call : calls) {
    steps.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1));
    steps.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO));
  }
  steps.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  if (init_listens) {
    start_counting_root_drops();
    const std::vector<sock_filter> left_to_init = steps_for_root_drops(SECCOMP_RET_ALLOW);
    steps.insert(steps.begin(), left_to_init.begin(), left_to_init.end());
  }
  const sock_fprog program{static_cast<uint16_t>(steps.size()), steps.data()};
  check_call(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &program),
             "install the seccomp filter that stands in for an image's root");
}

void take_true_ids(const ImageLaunch& image) {
  constexpr std::string_view kAttempt = "become the image's user";
  // The user may then ping, and open /dev/stdout, as one who started skein may.
  write_file("/proc/sys/net/ipv4/ping_group_range", "0 65534");
  for (const int log : {STDOUT_FILENO, STDERR_FILENO})
    check_call(fchown(log, image.user, image.group), kAttempt);
  check_call(setgroups(image.other_groups.size(), image.other_groups.data()), kAttempt);
  check_call(setgid(image.group), kAttempt);
  check_call(setuid(image.user), kAttempt);
}

}  // namespace

bool has_every_id() {
  return geteuid() == 0 && can_administer_namespaces() && count_mapped_ids() > UINT16_MAX;
}

void become_user_of_image(const ImageLaunch& image, bool init_listens) {
  if (has_every_id()) return take_true_ids(image);
  if (image.user != 0) {
    const uid_t user = geteuid();
    const gid_t group = getegid();
    check_call(unshare(CLONE_NEWUSER), "make a user namespace for the image's user");
    return map_identity(user, group, image.user, image.group);
  }
  enter_space_of_images_root();
  // Outside a user namespace, capabilities would hold over the whole machine.
  count_mapped_ids() == 1 ? pass_on_all_capabilities() : pass_on_network_capabilities();
  pose_as_root(init_listens);
}

}  // namespace skein

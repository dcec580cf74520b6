#include "apps/sandbox/capabilities.hh"

#include <fmt/format.h>
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdint>

#include "base/errors.hh"
#include "base/files.hh"

namespace skein {
namespace {

constexpr uint32_t kNetwork = CAP_TO_MASK(CAP_NET_RAW) | CAP_TO_MASK(CAP_NET_ADMIN);

// The capabilities used here are all in the first word.
struct Capabilities {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> words{};

  Capabilities() { check_call(syscall(SYS_capget, &header, words.data()), "read capabilities"); }
  void apply() { check_call(syscall(SYS_capset, &header, words.data()), "set capabilities"); }
};

void pass_on(uint32_t capabilities) {
  Capabilities own;
  own.words[0].inheritable |= capabilities;
  own.apply();
  for (unsigned capability = 0; capability < 32; ++capability) {
    if ((capabilities >> capability & 1) != 0)
      check_call(prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, capability, 0, 0), "pass on a capability");
  }
}

}  // namespace

bool can_administer_namespaces() {
  constexpr uint32_t kNeeded = kNetwork | CAP_TO_MASK(CAP_SYS_ADMIN);
  return (Capabilities{}.words[0].effective & kNeeded) == kNeeded;
}

void map_own_identity(uid_t user, gid_t group) { map_identity(user, group, user, group); }

void map_identity(uid_t user, gid_t group, uid_t shown_user, gid_t shown_group) {
  write_file("/proc/self/setgroups", "deny");
  write_file("/proc/self/uid_map", fmt::format("{} {} 1", shown_user, user));
  write_file("/proc/self/gid_map", fmt::format("{} {} 1", shown_group, group));
}

void pass_on_network_capabilities() { pass_on(kNetwork); }

void pass_on_all_capabilities() { pass_on(Capabilities{}.words[0].permitted); }

}  // namespace skein

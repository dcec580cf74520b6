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

}  // namespace

bool can_administer_namespaces() {
  constexpr uint32_t kNeeded = kNetwork | CAP_TO_MASK(CAP_SYS_ADMIN);
  return (Capabilities{}.words[0].effective & kNeeded) == kNeeded;
}

void map_own_identity(uid_t user, gid_t group) {
  write_file("/proc/self/setgroups", "deny");
  write_file("/proc/self/uid_map", fmt::format("{0} {0} 1", user));
  write_file("/proc/self/gid_map", fmt::format("{0} {0} 1", group));
}

void pass_on_network_capabilities() {
  Capabilities own;
  own.words[0].inheritable |= kNetwork;
  own.apply();
  for (const int capability : {CAP_NET_RAW, CAP_NET_ADMIN}) {
    check_call(prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, capability, 0, 0), "pass on a capability");
  }
}

}  // namespace skein

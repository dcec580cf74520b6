#include "apps/sandbox/root_space.hh"

#include <fcntl.h>
#include <linux/nsfs.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <vector>

#include "apps/sandbox/capabilities.hh"
#include "apps/sandbox/mounts.hh"
#include "base/file_descriptor.hh"

namespace skein {
namespace {

struct NetworkErrand {
  uid_t user = geteuid();
  gid_t group = getegid();
  FileDescriptor network;
};

int bring_network(void* argument) try {
  auto& errand = *static_cast<NetworkErrand*>(argument);
  map_identity(errand.user, errand.group, 0, 0);
  errand.network = {open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC), "open a network namespace"};
  return 0;
} catch (const std::exception&) {
  return 1;
}

// A thread can have no user namespace of its own. So a process stands in for the caller, which waits, and
// lends it its memory and descriptors. Empty if the kernel refuses.
FileDescriptor make_network_of_root() {
  NetworkErrand errand;
  std::vector<char> stack(size_t{1} << 18);
  const pid_t child =
      clone(bring_network, stack.data() + stack.size(),
            CLONE_NEWUSER | CLONE_NEWNET | CLONE_VM | CLONE_VFORK | CLONE_FILES | SIGCHLD, &errand);
  if (child > 0) TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));
  return std::move(errand.network);
}

}  // namespace

void enter_new_station(bool for_images_root) {
  constexpr std::string_view kAttempt = "make an endpoint's namespaces";
  const FileDescriptor network = for_images_root ? make_network_of_root() : FileDescriptor{};
  if (network) check_call(setns(network.get(), CLONE_NEWNET), kAttempt);
  check_call(unshare(network ? CLONE_NEWIPC : CLONE_NEWNET | CLONE_NEWIPC), kAttempt);
}

void enter_space_of_images_root() {
  constexpr std::string_view kAttempt = "become the image's root";
  const FileDescriptor network{open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC), kAttempt};
  const FileDescriptor owner{ioctl(network.get(), NS_GET_USERNS), kAttempt};
  const int entered = setns(owner.get(), CLONE_NEWUSER);
  if (entered < 0 && errno == EINVAL) return;  // The owner is the namespace that it is in.
  check_call(entered, kAttempt);
  take_own_mounts();  // It has no rights over the sandbox's.
}

}  // namespace skein

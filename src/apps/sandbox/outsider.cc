#include "apps/sandbox/outsider.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/mount.h>

#include "apps/sandbox/capabilities.hh"
#include "apps/sandbox/channel.hh"
#include "apps/sandbox/scratch.hh"

namespace skein {
namespace {

Channel channel_beside(int socket) { return Channel{{fcntl(socket, F_DUPFD_CLOEXEC, 0), "copy a socket"}}; }

void enter_scratch(const ScratchSpec& spec) {
  if (!can_administer_namespaces()) {
    const uid_t user = geteuid();
    const gid_t group = getegid();
    check_call(unshare(CLONE_NEWUSER), "make a user namespace");
    map_own_identity(user, group);
  }
  check_call(unshare(CLONE_NEWNS), "make a mount namespace");
  check_call(mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr), "keep its mounts to itself");
  mount_scratch(spec);
}

}  // namespace

void admit_outsider(const FileDescriptor& socket, const ScratchSpec& spec) {
  Channel outsider = channel_beside(socket.get());
  outsider.send(spec);
  std::optional<Channel::Message> answer = outsider.receive();
  if (!answer || answer->body.contains("error")) {
    throw std::runtime_error(
        fmt::format("could not be given the run's own scratch files: {}. That needs user namespaces or root: "
                    "see Privileges "
                    "in docs/install.md",
                    answer ? answer->body["error"].get<std::string>() : "its process ended"));
  }
}

void become_outsider_if_asked(int argc, char** argv) {
  if (argc < 3 || argv[1] != kOutsiderArgument) return;
  Channel host = channel_beside(STDERR_FILENO + 1);
  try {
    enter_scratch(host.receive().value().body.get<ScratchSpec>());
    if (host.send({})) execv(argv[2], argv + 2);
  } catch (const std::exception& error) {
    host.send({{"error", error.what()}});
  }
  _exit(127);
}

}  // namespace skein

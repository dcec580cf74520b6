#include "apps/sandbox/outsider.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/mount.h>

#include "apps/sandbox/capabilities.hh"
#include "apps/sandbox/channel.hh"
#include "apps/sandbox/layers.hh"
#include "apps/sandbox/mount_calls.hh"

namespace skein {
namespace {

Channel channel_beside(int socket) { return Channel{{fcntl(socket, F_DUPFD_CLOEXEC, 0), "copy a socket"}}; }

FileDescriptor take_layers(Channel& host) {
  const auto spec = host.receive().value().body.get<ScratchSpec>();
  const auto borrow = [&] { return std::move(host.receive().value().files.at(0)); };
  const bool is_privileged = can_administer_namespaces();
  if (spec.is_lent) {
    const FileDescriptor users = borrow();
    if (!is_privileged) check_call(setns(users.get(), CLONE_NEWUSER), "join the endpoints' user namespace");
  } else if (!is_privileged) {
    const uid_t user = geteuid();
    const gid_t group = getegid();
    check_call(unshare(CLONE_NEWUSER), "make a user namespace");
    map_own_identity(user, group);
  }
  check_call(unshare(CLONE_NEWNS), "make a mount namespace");
  check_call(mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr), "keep its mounts to itself");
  if (!spec.is_lent) return cover_with_layers(spec);
  for (const std::string& folder : spec.folders) {
    if (!attach_view(borrow(), folder)) throw_system_error("mount " + folder);
  }
  return {};
}

}  // namespace

std::vector<FileDescriptor> lend_layers(const ScratchSpec& spec) {
  std::vector<FileDescriptor> lent;
  lent.emplace_back(open("/proc/self/ns/user", O_RDONLY | O_CLOEXEC), "open the user namespace");
  for (const std::string& folder : spec.folders) {
    if (!lent.emplace_back(view_of_mounts(folder))) throw_system_error("copy the mounts of " + folder);
  }
  return lent;
}

FileDescriptor admit_outsider(const FileDescriptor& socket, const ScratchSpec& spec,
                              std::span<const FileDescriptor> lent) {
  Channel outsider = channel_beside(socket.get());
  outsider.send(spec);
  for (const FileDescriptor& file : lent) outsider.send({}, {file.get()});
  std::optional<Channel::Message> answer = outsider.receive();
  if (!answer || answer->body.contains("error")) {
    throw std::runtime_error(
        fmt::format("could not be given the run's own scratch files: {}. That needs user namespaces or root: "
                    "see Privileges "
                    "in docs/install.md",
                    answer ? answer->body["error"].get<std::string>() : "its process ended"));
  }
  return answer->files.empty() ? FileDescriptor{} : std::move(answer->files.front());
}

void become_outsider_if_asked(int argc, char** argv) {
  if (argc < 3 || argv[1] != kOutsiderArgument) return;
  Channel host = channel_beside(STDERR_FILENO + 1);
  try {
    const FileDescriptor layers = take_layers(host);
    if (host.send({}, layers ? std::vector{layers.get()} : std::vector<int>{})) execv(argv[2], argv + 2);
  } catch (const std::exception& error) {
    host.send({{"error", error.what()}});
  }
  _exit(127);
}

}  // namespace skein

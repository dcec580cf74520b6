#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

#include "apps/sandbox/capabilities.hh"
#include "apps/sandbox/channel.hh"
#include "apps/sandbox/interface_keeper.hh"
#include "apps/sandbox/interface_news.hh"
#include "apps/sandbox/layers.hh"
#include "apps/sandbox/mounts.hh"
#include "apps/sandbox/process_limit.hh"
#include "apps/sandbox/removal.hh"
#include "apps/sandbox/sandbox.hh"
#include "apps/sandbox/stations.hh"
#include "apps/sandbox/supervisor.hh"
#include "base/files.hh"

namespace skein {
namespace {

struct InitStart {
  Channel& channel;
  Channel& to_helper;
  bool in_user_namespace = false;
  uid_t user = 0;
  gid_t group = 0;
};

// The ways in which a kernel, a security module or a container says no to a namespace or a mount.
bool is_refusal(const std::exception& error) {
  const auto* const failure = dynamic_cast<const std::system_error*>(&error);
  const int code = failure == nullptr ? 0 : failure->code().value();
  return code == EPERM || code == EACCES || code == ENOSPC || code == EINVAL || code == EROFS;
}

void report(Channel& channel, const std::exception& error) {
  const char* const remedy =
      is_refusal(error) ? ". They need user namespaces or root: see Privileges in docs/install.md" : "";
  channel.send({{"error", fmt::format("cannot set up endpoints: {}{}", error.what(), remedy)}});
}

// Applications keep the user's own numbers. As a false root, tcpdump and the like would try to change to
// another user, who cannot exist here.
void map_own_identity(const InitStart& start) {
  write_file("/proc/self/setgroups", "deny");
  write_file("/proc/self/uid_map", fmt::format("{0} {0} 1", start.user));
  write_file("/proc/self/gid_map", fmt::format("{0} {0} 1", start.group));
}

std::vector<Station> set_up(const SandboxSpec& spec, Channel& channel, Channel& to_helper) {
  const auto hand_over = [&](const FileDescriptor& file) { channel.send({}, {file.get()}); };
  name_and_pin_thread("skein-sandbox", spec.cores);
  hand_over(mount_common_files(spec.hosts_file));
  if (!spec.scratch.folders.empty()) hand_over(cover_with_layers(spec.scratch));
  for (const std::string& folder : spec.needed_folders) keep_in_sight(folder);
  Hub hub;
  const FileDescriptor counters{open("/proc/self/net/dev", O_RDONLY | O_CLOEXEC), "open the veths' counters"};
  hand_over(counters);
  to_helper.send({}, {counters.get()});
  hand_over(listen_for_link_changes());
  for (unsigned made = 0; made < spec.receiving_sockets + spec.sending_sockets; ++made) {
    const FileDescriptor packets{socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0), "open a packet socket"};
    hand_over(packets);
    if (made >= spec.receiving_sockets) to_helper.send(kPacketSocket, {packets.get()});
  }
  std::vector<Station> stations;
  for (const StationSpec& station : spec.stations) {
    StationSockets sockets;
    const Station& made = stations.emplace_back(hub.add_station(station, sockets));
    std::vector<int> files{sockets.listener.get(), sockets.probe.get()};
    if (sockets.tap) {
      files.push_back(sockets.tap.get());
      to_helper.send(kPacketSocket, {sockets.tap.get()});
    }
    channel.send({{"interface", made.interface}, {"congestion_control", made.congestion_control}}, files);
    to_helper.send({}, {made.network.get()});
    forget_proc_names();
  }
  return stations;
}

int run_init(void* argument) {
  const auto& start = *static_cast<const InitStart*>(argument);
  std::vector<Station> stations;
  try {
    if (start.in_user_namespace) map_own_identity(start);
    if (const std::optional<Channel::Message> spec = start.channel.receive()) {
      stations = set_up(spec->body.get<SandboxSpec>(), start.channel, start.to_helper);
      keep_interfaces(stations);
      supervise(start.channel, stations);
    }
  } catch (const std::exception& error) {
    report(start.channel, error);
  }
  _exit(0);  // Returning would end only this thread.
}

// The helper exists because only a new process can be the first of a PID namespace, and because the host,
// which has threads, may do nothing between fork and exec.
[[noreturn]] void run_helper() {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGCHLD, SIG_DFL);
  name_and_pin_thread("skein-helper", {});
  Channel channel{FileDescriptor{STDIN_FILENO, "open the sandbox's channel"}};
  try {
    constexpr std::string_view kAttempt = "connect the helper to init";
    std::array<int, 2> ends{};
    check_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), kAttempt);
    Channel from_init{FileDescriptor{ends[0], kAttempt}}, to_helper{FileDescriptor{ends[1], kAttempt}};
    InitStart start{channel, to_helper, !can_administer_namespaces(), geteuid(), getegid()};
    const int spaces =
        CLONE_NEWPID | CLONE_NEWNS | CLONE_NEWNET | (start.in_user_namespace ? CLONE_NEWUSER : 0);
    leave_threads_for_the_host();
    std::array<char, size_t{1} << 20> stack;
    const pid_t init = check_call(clone(run_init, stack.end(), spaces | SIGCHLD, &start), "make namespaces");
    // With this copy open, the host would not learn that init had died.
    close(channel.fd());
    close(to_helper.fd());
    Removal removal{from_init};
    TEMP_FAILURE_RETRY(waitpid(init, nullptr, 0));
    removal.start();
  } catch (const std::exception& error) {
    report(channel, error);
  }
  _exit(0);
}

}  // namespace

void become_helper_if_asked(int argc, char** argv) {
  if (argc == 2 && argv[1] == kHelperArgument) run_helper();
}

}  // namespace skein

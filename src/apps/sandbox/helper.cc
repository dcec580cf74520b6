#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

#include "apps/sandbox/cable.hh"
#include "apps/sandbox/capabilities.hh"
#include "apps/sandbox/channel.hh"
#include "apps/sandbox/interface_counts.hh"
#include "apps/sandbox/interface_keeper.hh"
#include "apps/sandbox/interface_news.hh"
#include "apps/sandbox/layers.hh"
#include "apps/sandbox/mounts.hh"
#include "apps/sandbox/outsider.hh"
#include "apps/sandbox/process_limit.hh"
#include "apps/sandbox/removal.hh"
#include "apps/sandbox/sandbox.hh"
#include "apps/sandbox/scratch.hh"
#include "apps/sandbox/stations.hh"
#include "apps/sandbox/steering.hh"
#include "apps/sandbox/supervisor.hh"

namespace skein {
namespace {

struct InitStart {
  Channel& channel;
  Channel& to_helper;
  Channel& to_relay;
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

// Each station covers /dev/shm with its own. If that is the run's temporary folder, theirs are kept in it.
void take_scratch(const ScratchSpec& spec) {
  mount_scratch(spec);
  std::error_code absent;
  const std::string memory = std::filesystem::canonical(kSharedMemory, absent);
  if (std::ranges::count(spec, memory, &ScratchMount::at) > 0) put_own_memory_in(memory);
}

std::vector<StationLayer> set_up_files(const SandboxSpec& spec, Channel& channel) {
  channel.send({}, {mount_common_files(spec.hosts_file).get()});
  keep_sources_of_layers(spec.layers);
  take_scratch(spec.scratch);
  for (const std::string& folder : spec.needed_folders) keep_in_sight(folder);
  return mount_layers(spec.layers);
}

std::vector<Station> set_up_network(const SandboxSpec& spec, Channel& channel, Channel& to_helper) {
  const auto hand_over = [&](const FileDescriptor& file) { channel.send({}, {file.get()}); };
  to_helper.send({}, {make_socket_pair().kept.get()});
  std::vector<Station> stations = make_stations(spec.stations, [&](const Station& made,
                                                                   const StationSockets& sockets) {
    std::vector<int> files{sockets.probe.get()};
    if (sockets.listener) files.push_back(sockets.listener.get());
    if (sockets.tap) {
      files.push_back(sockets.tap.get());
      to_helper.send(kPacketSocket, {sockets.tap.get()});
    }
    channel.send({{"interface", made.interface}, {"congestion_control", made.congestion_control}}, files);
    files = {sockets.counts.get(), sockets.sockets.get()};
    if (sockets.connections) files.push_back(sockets.connections.get());
    if (sockets.counts) channel.send({}, files);
    for (size_t at = 0; const StationSockets& device : sockets.devices)
      channel.send({{"interface", made.on_lan[at++].interface}}, {device.probe.get(), device.listener.get()});
    if (made.rank == 0) to_helper.send({}, {made.network.get()});
  });
  // These come last, since the kernel shows each new veth to every packet socket of the hub.
  channel.send({{"reports_drops", kernel_reports_veth_drops()}}, {open_interface_counts().get()});
  hand_over(listen_for_link_changes());
  for (unsigned made = 0; made < spec.receiving_sockets + spec.sending_sockets; ++made) {
    const FileDescriptor packets{socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0), "open a packet socket"};
    hand_over(packets);
    if (made >= spec.receiving_sockets) to_helper.send(kPacketSocket, {packets.get()});
  }
  return stations;
}

int run_init(void* argument) {
  const auto& start = *static_cast<const InitStart*>(argument);
  std::vector<Station> stations;
  try {
    if (start.in_user_namespace) map_own_identity(start.user, start.group);
    const LeanFork lean_fork;
    if (const std::optional<Channel::Message> request = start.channel.receive()) {
      const auto spec = request->body.get<SandboxSpec>();
      OutputRelay relay{start.to_relay};
      relay.keep_to(spec.cores);
      name_and_pin_thread("skein-sandbox", spec.cores);
      const std::vector<StationLayer> layers = set_up_files(spec, start.channel);
      stations = set_up_network(spec, start.channel, start.to_helper);
      keep_interfaces(stations);
      start.channel.send({}, {keep_copies_of_routes(stations).get()});
      supervise(start.channel, stations, layers, lean_fork, relay);
    }
  } catch (const std::exception& error) {
    report(start.channel, error);
  }
  _exit(0);  // Returning would end only this thread.
}

// Returns the process, and init's channel to it.
std::pair<pid_t, FileDescriptor> start_relay(const Channel& to_host) {
  SocketPair ends = make_socket_pair();
  const pid_t relay = check_call(fork(), "start the relay of applications' output");
  if (relay > 0) return {relay, std::move(ends.kept)};
  close(to_host.fd());
  ends.kept = {};
  relay_output(Channel{std::move(ends.given)});
}

// The helper exists because only a new process can be the first of a PID namespace, and because the host,
// which has threads, may do nothing between fork and exec.
[[noreturn]] void run_helper() {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGCHLD, SIG_DFL);
  name_and_pin_thread("skein-helper", {});
  Channel channel{FileDescriptor{STDIN_FILENO, "open the sandbox's channel"}};
  try {
    auto [relay, relays_socket] = start_relay(channel);
    SocketPair ends = make_socket_pair();
    Channel from_init{std::move(ends.kept)}, to_helper{std::move(ends.given)},
        to_relay{std::move(relays_socket)};
    InitStart start{channel, to_helper, to_relay, !can_administer_namespaces(), geteuid(), getegid()};
    const int spaces =
        CLONE_NEWPID | CLONE_NEWNS | CLONE_NEWNET | (start.in_user_namespace ? CLONE_NEWUSER : 0);
    leave_threads_for_the_host();
    std::array<char, size_t{1} << 20> stack;
    const pid_t init = check_call(clone(run_init, stack.end(), spaces | SIGCHLD, &start), "make namespaces");
    // With this copy open, the host would not learn that init had died.
    close(channel.fd());
    close(to_helper.fd());
    close(to_relay.fd());
    Removal removal{from_init};
    for (const pid_t child : {init, relay}) TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));
    removal.start();
  } catch (const std::exception& error) {
    report(channel, error);
  }
  _exit(0);
}

}  // namespace

void become_helper_if_asked(int argc, char** argv) {
  if (argc == 2 && argv[1] == kHelperArgument) run_helper();
  become_lan_end_if_asked(argc, argv);
  become_outsider_if_asked(argc, argv);
}

}  // namespace skein

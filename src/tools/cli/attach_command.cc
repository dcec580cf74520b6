#include <fcntl.h>
#include <fmt/format.h>
#include <linux/nsfs.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>

#include <csignal>

#include "apps/sandbox/cable.hh"
#include "apps/sandbox/channel.hh"
#include "apps/sandbox/lan.hh"
#include "apps/sandbox/quiet_thread.hh"
#include "base/process.hh"
#include "base/text.hh"
#include "dataplane/io/wire_plug.hh"
#include "model/scenario/load.hh"
#include "tools/cli/command.hh"
#include "tools/cli/container_plug.hh"
#include "tools/cli/running.hh"
#include "tools/client/exec.hh"

namespace skein {
namespace {

// An ordinary user gets into one of their own by way of the user namespace that owns it.
void enter_named_network(const std::string& name) {
  const std::string path = name.find('/') != std::string::npos   ? name
                           : std::ranges::all_of(name, is_digit) ? fmt::format("/proc/{}/ns/net", name)
                                                                 : "/run/netns/" + name;
  const std::string attempt = "enter the network namespace " + path;
  const FileDescriptor network{open(path.c_str(), O_RDONLY | O_CLOEXEC), attempt};
  if (setns(network.get(), CLONE_NEWNET) == 0) return;
  if (errno != EPERM) throw_system_error(attempt);
  const FileDescriptor owner{ioctl(network.get(), NS_GET_USERNS), attempt};
  setns(owner.get(), CLONE_NEWUSER);
  check_call(setns(network.get(), CLONE_NEWNET), attempt);
}

// One that the machine uses would join its whole network to the LAN.
void require_spare(const std::string& name) {
  const FileDescriptor any_socket{socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket"};
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  if (ioctl(any_socket.get(), SIOCGIFFLAGS, &request) < 0)
    throw InputError(fmt::format("there is no interface {}; `ip link` lists them", excerpt(name)));
  if ((request.ifr_flags & IFF_UP) == 0)
    throw InputError(fmt::format("{0} is down; run `ip link set {0} up`", name));
  if (ioctl(any_socket.get(), SIOCGIFADDR, &request) == 0)
    throw InputError(fmt::format("{} has an address, so this machine uses it; name a spare interface", name));
}

// A veth drops what is too long for its other end, so skein must know that end's MTU.
void require_known_mtu(const Plug& plug) {
  if (Netlink netlink; netlink.is_veth(plug.interface()) && !netlink.mtu_of_peer(plug.interface()))
    throw InputError(fmt::format(
        "cannot read the MTU of {}'s other end; that needs root, or CAP_NET_ADMIN over its namespace",
        plug.name()));
}

// The process that calls the host tells the outer end this, before the stream begins.
struct RunToJoin {
  std::array<char, 256> id{};
  RunAddresses addresses;
};

template <typename Value>
bool receive_whole(int stream, Value& value) {
  return recv(stream, &value, sizeof value, MSG_WAITALL) == sizeof value;
}

// Its last words would otherwise meet a broken pipe.
void let_lan_end_finish(int stream) {
  shutdown(stream, SHUT_WR);
  for (std::array<char, 4096> unwanted{}; read(stream, unwanted.data(), unwanted.size()) > 0;) continue;
}

// Each goes down the lifeline as one byte.
void pass_signals_to(FileDescriptor lifeline) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGQUIT}) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  start_quiet_thread([signals, lifeline = std::move(lifeline)] {
    for (int number = 0; sigwait(&signals, &number) == 0;) {
      const auto byte = static_cast<uint8_t>(number);
      if (write(lifeline.get(), &byte, 1) != 1) return;
    }
  });
}

// The lifeline's end counts as SIGTERM.
void take_signals_from(FileDescriptor lifeline) {
  start_quiet_thread([lifeline = std::move(lifeline)] {
    for (uint8_t number = 0; read(lifeline.get(), &number, 1) == 1;) kill(getpid(), number);
    kill(getpid(), SIGTERM);
  });
}

class AttachCommand final : public Command {
 public:
  explicit AttachCommand(CLI::App& app) : running_(app) {
    app.add_option("ENDPOINT", endpoint_, "Whose LAN to join")->required();
    app.add_option("--netns", network_, "A network namespace: its name, its path, or a process in it");
    app.add_option("--tap", tap_, "A tap device to open, or to make");
    app.add_option("--interface", interface_, "A spare interface, or a tap that a virtual machine has open");
    app.footer("Example: skein attach home --netns $(podman inspect --format '{{.State.Pid}}' phone)");
  }

  // Frames wait in the cable, so its processes have a session of their own, which outlasts a kill of this one
  // and goes on while it is stopped.
  ExitStatus run() override {
    if (std::ranges::count(std::array{network_, tap_, interface_}, "") != 2)
      throw InputError("say what to attach, with one of --netns, --tap and --interface");
    if (std::max(tap_.size(), interface_.size()) >= IFNAMSIZ)
      throw InputError(fmt::format("an interface's name has at most {} characters", IFNAMSIZ - 1));
    PipeEnds lifeline = make_pipe();
    check_call(prctl(PR_SET_CHILD_SUBREAPER, 1), "wait for a cable's processes");
    const pid_t child = check_call(fork(), "start a process");
    (child == 0 ? lifeline.write : lifeline.read) = {};
    if (child == 0) return lay_cable(std::move(lifeline.read));
    pass_signals_to(std::move(lifeline.write));
    const int of_outer_end = wait_for_child(child), of_caller = wait_for_child(-child);
    return static_cast<ExitStatus>(of_caller != 0 ? of_caller : of_outer_end);
  }

 private:
  // A child calls the host, since the outer end may enter another network.
  ExitStatus lay_cable(FileDescriptor lifeline) {
    check_call(setsid(), "start a session");
    SocketPair ends = make_socket_pair();
    const pid_t caller = check_call(fork(), "start a process");
    (caller == 0 ? ends.kept : ends.given) = {};
    if (caller != 0) return hold_outer_end(ends.kept.get());
    take_signals_from(std::move(lifeline));
    char is_plugged = 0;
    const bool has_failed = read(ends.given.get(), &is_plugged, 1) == 1 && reach_lan(ends.given.get()) != 0;
    return has_failed ? ExitStatus::kOther : ExitStatus::kOk;
  }

  int reach_lan(int stream) {
    const std::string run = running_.require_started(ControlChannel::kPatience).run;
    RunToJoin facts;
    run.copy(facts.id.data(), facts.id.size() - 1);
    if (!network_.empty()) facts.addresses = addresses_of(load_bundle(running_.watcher().bundle()));
    check_call(write(stream, &facts, sizeof facts), "describe the run");
    for (const int standard : {STDIN_FILENO, STDOUT_FILENO})
      check_call(dup2(stream, standard), "pass frames on");
    const Watcher& watcher = running_.watcher();
    return exec_on_endpoint(watcher.directory(), watcher.host(), run, endpoint_,
                            {"/proc/self/exe", kLanEndArgument});
  }

  std::unique_ptr<Plug> plug_in() const try {
    if (!tap_.empty()) return std::make_unique<TapPlug>(tap_);
    if (!network_.empty()) {
      enter_named_network(network_);
      return std::make_unique<ContainerPlug>();
    }
    require_spare(interface_);
    std::unique_ptr<Plug> plug = std::make_unique<WirePlug>(interface_);
    require_known_mtu(*plug);
    return plug;
  } catch (const std::system_error& error) {
    std::string_view remedy;
    if (error.code() == std::errc::operation_not_permitted)
      remedy = "; this needs root, unless the namespace or the tap is your own";
    if (error.code() == std::errc::device_or_resource_busy)
      remedy = "; if a virtual machine has it open, name it with --interface";
    throw InputError(fmt::format("cannot {}{}", error.what(), remedy));
  }

  // A tap that is made again has the hardware address that the LAN's members remember.
  static void take_place(Plug& plug, LanPlace place, const RunToJoin& run) {
    if (const auto* const tap = dynamic_cast<const TapPlug*>(&plug); tap != nullptr && tap->is_own())
      Netlink{}.set_hardware_address(plug.interface(), place.hardware_address());
    if (auto* const container = dynamic_cast<ContainerPlug*>(&plug))
      container->join(place, run.id.data(), run.addresses);
  }

  ExitStatus hold_outer_end(int stream) const {
    for (const int number : {SIGINT, SIGTERM, SIGHUP})
      std::signal(number, SIG_IGN);  // It ends with the stream.
    std::unique_ptr<Plug> plug = plug_in();
    RunToJoin run;
    LanPlace place;
    if (write(stream, "", 1) != 1 || !receive_whole(stream, run) || !receive_whole(stream, place))
      return ExitStatus::kOk;  // The child says what went wrong.
    try {
      take_place(*plug, place, run);
    } catch (const std::exception&) {
      plug.reset();
      let_lan_end_finish(stream);
      throw;
    }
    fmt::print("{} is on the LAN of {}: {} {}/24 and {}/120, with the routers {} and {}\n", plug->name(),
               endpoint_, network_.empty() ? "use" : "it has", place.ipv4(), place.ipv6(),
               LanPlace{place.endpoint}.ipv4(), LanPlace{place.endpoint}.ipv6());
    std::fflush(stdout);
    carry_frames(std::move(plug), stream);
  }

  RunningRun running_;
  std::string endpoint_, network_, tap_, interface_;
};

const Registration<AttachCommand> kAttach{
    "attach", "Join a network namespace, a tap or an interface to an endpoint of the running scenario"};

}  // namespace
}  // namespace skein

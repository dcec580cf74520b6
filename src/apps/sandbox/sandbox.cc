#include "apps/sandbox/sandbox.hh"

#include <fcntl.h>
#include <linux/fib_rules.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <charconv>
#include <cstring>

#include "apps/sandbox/channel.hh"
#include "apps/sandbox/interface_counts.hh"
#include "apps/sandbox/lan.hh"
#include "apps/sandbox/mounts.hh"
#include "apps/sandbox/netlink.hh"
#include "apps/sandbox/raw_netlink.hh"
#include "apps/sandbox/stations.hh"
#include "apps/sandbox/steering.hh"
#include "base/process.hh"

namespace skein {
namespace {

// In its own session, so that Ctrl-C reaches the host alone, which then stops applications in good order.
pid_t spawn_helper(const FileDescriptor& channel) {
  return spawn(
      {"skein", std::string{kHelperArgument}},
      {.in = channel.get(), .own_session = true, .keep_signal_mask = true, .program = "/proc/self/exe"});
}

Channel::Message receive_step(Channel& channel) {
  std::optional<Channel::Message> message = channel.receive();
  if (!message) throw std::runtime_error("the endpoints' sandbox ended while it was being set up");
  if (message->body.contains("error")) throw std::runtime_error(message->body["error"].get<std::string>());
  return std::move(*message);
}

FileDescriptor receive_file(Channel& channel) { return std::move(receive_step(channel).files.at(0)); }

std::optional<Channel::Message> ask_init(Channel& channel, const nlohmann::json& request) {
  SocketPair answer = make_socket_pair();
  channel.send(request, {answer.given.get()});
  answer.given = {};
  return Channel{std::move(answer.kept)}.receive();
}

// With its name, which an application may have changed. Nothing if it has gone: asking by a name that is not
// there would have the kernel look for a module.
std::optional<ifreq> flags_of_interface(const FileDescriptor& socket, int interface) noexcept {
  ifreq request{};
  request.ifr_ifindex = interface;
  if (ioctl(socket.get(), SIOCGIFNAME, &request) < 0 || ioctl(socket.get(), SIOCGIFFLAGS, &request) < 0)
    return std::nullopt;
  return request;
}

bool is_up(const std::optional<ifreq>& flags) { return flags && (flags->ifr_flags & IFF_UP) != 0; }

InterfaceState state_of_interface(const FileDescriptor& socket, int interface) noexcept {
  ifreq request = flags_of_interface(socket, interface).value_or(ifreq{});
  const auto ask = [&](unsigned long question) { return ioctl(socket.get(), question, &request) == 0; };
  if (!is_up(request) || !ask(SIOCGIFMTU)) return {};
  InterfaceState state{.is_up = true, .mtu = static_cast<uint32_t>(request.ifr_mtu)};
  if (!ask(SIOCGIFHWADDR)) return {};
  std::memcpy(state.hardware_address.data(), request.ifr_hwaddr.sa_data, state.hardware_address.size());
  return state;
}

}  // namespace

SandboxProcess::SandboxProcess(std::shared_ptr<Channel> channel, std::shared_ptr<ProcessEnds> ends,
                               uint64_t number)
    : channel_(std::move(channel)), ends_(std::move(ends)), number_(number) {}

void SandboxProcess::signal(int number) const { channel_->send({{"signal", number}, {"process", number_}}); }

bool SandboxProcess::has_ended() const { return ends_->has_ended(number_); }

ProcessEnd SandboxProcess::wait() const { return ends_->wait_for(number_); }

Sandbox::Sandbox(const SandboxSpec& spec)
    : users_open_files_(raise_open_file_limit()), cables_laid_(spec.stations.size()) {
  SocketPair ends = make_socket_pair();
  channel_ = std::make_shared<Channel>(std::move(ends.kept));
  helper_ = spawn_helper(std::exchange(ends.given, {}));
  try {
    channel_->send(spec);
    receive_sockets(spec);
  } catch (...) {
    end_helper();
    throw;
  }
}

Sandbox::~Sandbox() { end_helper(); }

void Sandbox::receive_sockets(const SandboxSpec& spec) {
  stations_folder_ = receive_file(*channel_);
  for (const StationSpec& asked : spec.stations) {
    Channel::Message station = receive_step(*channel_);
    size_t taken = 0;
    const auto take = [&] { return std::move(station.files.at(taken++)); };
    const auto first_link = asked.rank == 0 ? static_cast<uint32_t>(probes_.size()) : asked.owner;
    probes_.push_back({take(), station.body.at("interface").get<int>(), first_link});
    listeners_.push_back(asked.rank == 0 ? take() : FileDescriptor{});
    if (station.files.size() > taken) probes_.back().tap = take();
    receive_devices(asked);
    is_steered_ = is_steered_ || probes_.back().tap;
    const auto control = station.body.at("congestion_control").get<std::string>();
    congestion_controls_.insert(control);
    if (asked.is_stand_in) stand_in_control_ = control;
  }
  Channel::Message hub = receive_step(*channel_);
  hub_counters_ = std::move(hub.files.at(0));
  reports_drops_ = hub.body.at("reports_drops").get<bool>();
  interface_news_.emplace(receive_file(*channel_));
  while (receiving_sockets_.size() < spec.receiving_sockets)
    receiving_sockets_.push_back(receive_file(*channel_));
  while (sending_sockets_.size() < spec.sending_sockets) sending_sockets_.push_back(receive_file(*channel_));
  stale_routes_ = receive_file(*channel_);
  Channel::Message ready = receive_step(*channel_);
  has_notifier_ = ready.body.at("has_notifier").get<bool>();
  ends_ = std::make_shared<ProcessEnds>(std::move(ready.files.at(0)));
}

// Those of the last station.
void Sandbox::receive_devices(const StationSpec& asked) {
  const auto station = static_cast<uint32_t>(devices_listeners_.size());
  std::vector<FileDescriptor>& listeners = devices_listeners_.emplace_back();
  Router& router = routers_.emplace_back();
  router.endpoint = asked.endpoint;
  if (asked.devices.empty()) return;
  Channel::Message own = receive_step(*channel_);
  LanLosses& lan = lans_[station] = LanLosses{std::move(own.files.at(0)), probes_.back().socket.get()};
  router.sockets = std::move(own.files.at(1));
  if (own.files.size() > 2) router.connections = std::move(own.files[2]);
  while (listeners.size() < asked.devices.size()) {
    Channel::Message device = receive_step(*channel_);
    router.devices.push_back({std::move(device.files.at(0)), device.body.at("interface").get<int>()});
    router.ports.push_back(
        lan.add_device(router.devices.back().socket.get(), router.devices.back().interface));
    listeners.push_back(std::move(device.files.at(1)));
  }
  lan.begin();
}

// Few endpoints ever get a cable, so the rest are spared these files.
void Sandbox::fetch_router_probes(uint32_t station) {
  std::optional<Channel::Message> answer = ask_init(*channel_, {{"router_probes", station}});
  if (!answer) return;
  answer->files.resize(2);
  const std::lock_guard lock{asking_router_};
  routers_[station].sockets = std::move(answer->files[0]);
  routers_[station].connections = std::move(answer->files[1]);
}

SandboxProcess Sandbox::launch_cable(const LaunchSpec& spec, int in, int out, int err) {
  if (count_devices(spec.station) == 0) fetch_router_probes(spec.station);
  ++cables_laid_[spec.station];
  std::unique_lock lock{asking_};
  const int counter = lans_[spec.station].counter_for_cables();
  lock.unlock();
  SandboxProcess cable = launch(spec, in, out, err, counter);
  lock.lock();
  cables_.insert(cable.number());
  return cable;
}

void Sandbox::note_doubt(StationDoubt doubt, uint32_t station) const {
  const std::lock_guard lock{asking_};
  doubts_.emplace(doubt, station);
}

std::set<std::pair<StationDoubt, uint32_t>> Sandbox::doubts() const {
  const std::lock_guard lock{asking_};
  for (auto& [station, lan] : lans_) {
    if (lan.has_unemptied_cable()) doubts_.emplace(StationDoubt::kCutCable, station);
  }
  for (uint32_t station = 0; recv(stale_routes_.get(), &station, sizeof station, MSG_DONTWAIT) > 0;)
    doubts_.emplace(StationDoubt::kStaleRoute, station);
  return doubts_;
}

void Sandbox::end_helper() noexcept {
  sending_sockets_.clear();  // The helper must be the last to close them: see Removal.
  probes_.clear();
  lans_.clear();
  routers_.clear();
  channel_->hang_up();
  TEMP_FAILURE_RETRY(waitpid(helper_, nullptr, 0));
}

// If this fails, an address goes without its name.
void Sandbox::append_to_hosts_file(uint32_t station, std::string_view lines) const noexcept {
  const int file =
      openat(stations_folder_.get(), hosts_file_name(station).c_str(), O_WRONLY | O_APPEND | O_CLOEXEC);
  if (file < 0) return;
  [[maybe_unused]] const ssize_t written = write(file, lines.data(), lines.size());
  close(file);
}

InterfaceState Sandbox::interface_of(uint32_t station) const noexcept {
  return state_of_interface(probes_[station].socket, probes_[station].interface);
}

uint32_t Sandbox::count_cable_places(uint32_t station) const noexcept {
  return std::min<uint32_t>(cables_laid_[station], LanPlace::kLastAttached + 1 - LanPlace::kFirstAttached);
}

std::optional<InterfaceState> Sandbox::interface_of_attached(uint32_t station, uint32_t place) const {
  if (place - LanPlace::kFirstAttached >= count_cable_places(station)) return std::nullopt;
  const FileDescriptor& socket = probes_[station].socket;
  const int port = LanPlace{.number = place}.cables_port();
  const std::optional<ifreq> flags = flags_of_interface(socket, port);
  if (!flags) return std::nullopt;
  if ((flags->ifr_flags & (IFF_UP | IFF_NOARP)) != IFF_UP) return InterfaceState{};
  uint32_t lower_mtu = 0;
  if (state_of_interface(socket, port).mtu == kLeastIpv6Mtu) {
    const std::lock_guard lock{asking_};
    lower_mtu = report_on_interface(socket.get(), port).value_or(InterfaceReport{}).group;
  }
  return InterfaceState{.is_up = true, .mtu = lower_mtu != 0 ? lower_mtu : UINT32_MAX};
}

uint32_t Sandbox::place_at_port(uint32_t station, int port) const noexcept {
  const std::vector<int>& ports = routers_[station].ports;
  if (const auto found = std::ranges::find(ports, port); found != ports.end())
    return LanPlace::kFirstDevice + static_cast<uint32_t>(found - ports.begin());
  return static_cast<uint32_t>(std::max(port - kLanBridge, 0));
}

InterfaceState Sandbox::interface_of_device(uint32_t station, size_t device) const noexcept {
  const Router& router = routers_[station];
  if (!is_up(flags_of_interface(probes_[station].socket, router.ports[device]))) return {};
  return state_of_interface(router.devices[device].socket, router.devices[device].interface);
}

InterfaceState Sandbox::bridge_of(uint32_t station) const noexcept {
  return state_of_interface(probes_[station].socket, kLanBridge);
}

std::string Sandbox::ask_of_sockets(uint32_t station, std::string_view request) const {
  return ask_router(routers_[station].sockets, request);
}

std::string Sandbox::ask_of_connections(uint32_t station, std::string_view request) const {
  return ask_router(routers_[station].connections, request);
}

std::string Sandbox::ask_of_routes(uint32_t station, std::optional<size_t> device,
                                   std::string_view request) const {
  const Probe& probe = device ? routers_[station].devices[*device] : probes_[station];
  const std::lock_guard lock{asking_};
  return raw_netlink::ask_through(probe.socket.get(), request).value_or("");
}

std::vector<std::string> Sandbox::list_rules(uint32_t station, uint8_t family) const {
  const std::lock_guard lock{asking_};
  return raw_netlink::list_through(probes_[station].socket.get(), RTM_GETRULE, bytes_of(fib_rule_hdr{family}))
      .value_or(std::vector<std::string>{});
}

std::string Sandbox::ask_router(const FileDescriptor& socket, std::string_view request) const {
  const std::lock_guard lock{asking_router_};
  if (!socket) return {};
  return raw_netlink::ask_through(socket.get(), request).value_or("");
}

uint32_t Sandbox::frames_taken(uint32_t station) const noexcept {
  return frames_tapped(probes_[station].tap);
}

std::vector<uint64_t> Sandbox::frames_sent() const { return hub_counts(&InterfaceCounts::received); }

// The hub also counts a frame with a VLAN tag that a ring has taken and no protocol then wants. The station
// also counts what it drops for reasons of its own.
std::vector<uint64_t> Sandbox::frames_refused() const {
  std::vector<uint64_t> counts = hub_counts(&InterfaceCounts::dropped_in);
  const std::lock_guard lock{asking_};
  for (size_t station = 0; station < counts.size(); ++station) {
    if (counts[station] == 0) continue;
    const Probe& probe = probes_[station];
    if (const std::optional<InterfaceReport> own = report_on_interface(probe.socket.get(), probe.interface))
      counts[station] = std::min(counts[station], own->dropped_out);
  }
  const uint64_t version = lans_.empty() ? 0 : interfaces_version();
  for (auto& [station, lan] : lans_) counts[station] += lan.count(version);
  return counts;
}

std::vector<uint64_t> Sandbox::hub_counts(uint64_t InterfaceCounts::*column) const {
  std::vector<uint64_t> counts(listeners_.size());
  const std::lock_guard lock{counting_};
  for (const InterfaceCounts& veth : read_interface_counts(hub_counters_)) {
    if (!veth.name.starts_with(kHubInterfacePrefix)) continue;
    const std::string_view number = std::string_view{veth.name}.substr(kHubInterfacePrefix.size());
    size_t station = counts.size();
    if (std::from_chars(number.begin(), number.end(), station).ptr == number.end() && station < counts.size())
      counts[station] = veth.*column;
  }
  return counts;
}

SandboxProcess Sandbox::launch(const LaunchSpec& spec, int in, int out, int err, int gate) {
  const uint64_t number = launches_++;
  std::vector<int> files{in, out, err, gate};
  std::erase(files, -1);
  if (!channel_->send({{"launch", spec}, {"process", number}, {"open_files", users_open_files_}}, files))
    ends_->give_up(number);
  return {channel_, ends_, number};
}

void Sandbox::keep_mounts() { channel_->send({{"keep_mounts", true}}); }

Harms Sandbox::stop(Nanos grace) {
  std::unique_lock lock{asking_};
  const std::set<uint64_t> cables = cables_;
  lock.unlock();
  const std::optional<Channel::Message> answer =
      ask_init(*channel_, {{"stop_within_ns", grace.count()}, {"cables", cables}});
  return answer ? answer->body.get<Harms>() : Harms{};
}

}  // namespace skein

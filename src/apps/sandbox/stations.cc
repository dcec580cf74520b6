#include "apps/sandbox/stations.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/netlink.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sched.h>

#include <algorithm>
#include <filesystem>
#include <future>

#include "apps/sandbox/congestion_control.hh"
#include "apps/sandbox/identity.hh"
#include "apps/sandbox/interface_counts.hh"
#include "apps/sandbox/lan.hh"
#include "apps/sandbox/mounts.hh"
#include "apps/sandbox/multipath.hh"
#include "apps/sandbox/nat.hh"
#include "apps/sandbox/root_space.hh"
#include "apps/sandbox/segmentation.hh"
#include "apps/sandbox/side_by_side.hh"
#include "apps/sandbox/source_routes.hh"
#include "apps/sandbox/steering.hh"
#include "base/files.hh"

namespace skein {
namespace {

constexpr int kLoopbackInterface = 1;  // In every namespace.
constexpr uint32_t kLastRank = 1U << 31;
// Half of a socket's buffer is window: 64 MB fills 1 Gbit/s over a round trip of 250 ms.
constexpr std::string_view kTcpBuffers = "4096 131072 67108864";
// About half of the work is under a lock of the whole machine, so more threads would only wait for it.
constexpr size_t kMostMadeAtOnce = 6;

FileDescriptor own_network() {
  return {open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC), "open a network namespace"};
}

FileDescriptor own_ipc() {
  return {open("/proc/thread-self/ns/ipc", O_RDONLY | O_CLOEXEC), "open an IPC namespace"};
}

std::string option_file(std::string_view name) { return fmt::format("/proc/sys/net/{}", name); }
void set_option(std::string_view name, std::string_view value) { write_file(option_file(name), value); }

void set_station_options() {
  set_option("ipv4/ip_default_ttl", std::to_string(kStationTtl));
  set_option("ipv4/tcp_rmem", kTcpBuffers);
  set_option("ipv4/tcp_wmem", kTcpBuffers);
  set_option("ipv4/ping_group_range", fmt::format("{0} {0}", getegid()));
  set_option("ipv4/ip_unprivileged_port_start", "0");
  // A suppressed answer to traceroute or mtr would read as loss.
  set_option("ipv4/icmp_ratemask", "0");
  if (!kernel_has_ipv6()) return;
  set_option("ipv6/icmp/ratemask", "\n");
  set_option("ipv6/conf/default/hop_limit", std::to_string(kStationTtl));
  // No link-local address and no router solicitations, so the kernel sends nothing unasked.
  set_option("ipv6/conf/default/addr_gen_mode", "1");
  set_option("ipv6/conf/default/accept_ra", "0");
}

void bring_up_interfaces(const Station& station) {
  Netlink netlink;
  netlink.bring_up(static_cast<int>(if_nametoindex("lo")));
  netlink.bring_up(station.interface);
}

FileDescriptor listen_on_service_port() {
  FileDescriptor listener{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket"};
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(kServicePort), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  check_call(bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
             "bind the service port");
  check_call(listen(listener.get(), SOMAXCONN), "listen on the service port");
  return listener;
}

FileDescriptor open_probe(int protocol = NETLINK_ROUTE) {
  return {socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, protocol), "open a socket"};
}

// Empty if the kernel does not answer. A request would then have it look for a module each time.
FileDescriptor open_connections_probe() try {
  require_answers_on_connections();
  return open_probe(NETLINK_NETFILTER);
} catch (const std::system_error& error) {
  if (error.code() == std::errc::too_many_files_open) throw;
  return {};
}

// Adds the next. The calling thread is in the router's network namespace before and after.
StationSockets add_device(Station& router, int bridge) {
  constexpr uint32_t kMoreThanStations = 1 << 16;
  const auto earlier = static_cast<uint32_t>(router.on_lan.size());
  const LanPlace place{router.endpoint, LanPlace::kFirstDevice + earlier};
  Netlink in_router;
  enter_new_station(router.has_images_root);
  Station& device = router.on_lan.emplace_back(Station{{.host_name = router.devices[earlier],
                                                        .ipv4 = place.ipv4(),
                                                        .name_servers = router.name_servers,
                                                        .owner = router.number,
                                                        .endpoint = router.endpoint},
                                                       router.number + (earlier + 1) * kMoreThanStations,
                                                       own_network(),
                                                       own_ipc()});
  device.is_device = true;
  device.place = place.number;
  set_station_options();
  choose_congestion_control(device.host_name, router.congestion_control);
  in_router.add_lan_veth(place.port(), bridge, device.interface_name.c_str(), device.network.get(),
                         place.hardware_address());
  device.interface = static_cast<int>(if_nametoindex(device.interface_name.c_str()));
  bring_up_interfaces(device);
  join_lan(device.interface, place);
  StationSockets sockets{listen_on_service_port(), open_probe()};
  enter_network(router.network);
  expect_on_lan(bridge, place);
  return sockets;
}

std::vector<StationSockets> make_devices(Station& router) {
  std::vector<StationSockets> sockets;
  if (router.devices.empty() && !router.has_nat) return sockets;
  router.lan = open_lan(router.endpoint);
  if (router.has_nat) translate_addresses_of(router.lan);
  while (sockets.size() < router.devices.size()) sockets.push_back(add_device(router, router.lan));
  return sockets;
}

// The calling thread is in `hub` before and after. `owner` is null for a station of rank 0.
std::pair<Station, StationSockets> make_station(const StationSpec& spec, uint32_t number,
                                                const FileDescriptor& hub, const Station* owner) {
  Netlink in_hub;
  if (owner != nullptr) {
    enter_network(owner->network);
  } else {
    enter_new_station(spec.has_images_root);
  }
  Station station{spec, number, own_network(), own_ipc()};
  set_station_options();
  station.congestion_control = choose_congestion_control(spec.host_name, spec.congestion_control);
  const auto add_veth = [&] {
    in_hub.add_veth(fmt::format("{}{}", kHubInterfacePrefix, station.number),
                    kFirstHubInterface + static_cast<int>(station.number), spec.interface_name.c_str(),
                    station.network.get(), spec.mtu, hardware_address_of(spec));
  };
  if (spec.receiving_core.empty() || !kernel_reports_veth_drops()) {
    add_veth();
  } else {
    station.is_steered = add_steered(spec.interface_name, spec.receiving_core.front(), add_veth);
  }
  station.interface = static_cast<int>(if_nametoindex(spec.interface_name.c_str()));
  if (spec.has_siblings) add_source_rules(spec, (owner != nullptr ? *owner : station).endpoint);
  if (spec.has_siblings && owner == nullptr) station.mtu_listeners = listen_for_path_mtus();
  turn_off_segmentation_offload(station.interface);
  bring_up_interfaces(station);
  configure_interface(station, {.ipv4 = true, .ipv6 = true});
  if (spec.expects_multipath) offer_to_multipath(spec);
  StationSockets sockets{owner == nullptr ? listen_on_service_port() : FileDescriptor{}, open_probe()};
  if (station.is_steered) sockets.tap = open_tap(station.interface);
  sockets.devices = make_devices(station);
  if (!sockets.devices.empty()) {
    sockets.counts = open_interface_counts();
    sockets.sockets = open_probe(NETLINK_SOCK_DIAG);
    sockets.connections = open_connections_probe();
  }
  if (owner != nullptr ? owner->has_nat : station.has_nat) {
    for (const StationAlias& alias : station.aliases)
      translate_to_alias(kLanBridge, station.interface, alias);
  }
  enter_network(hub);
  return {std::move(station), std::move(sockets)};
}

}  // namespace

std::vector<Station> make_stations(const std::vector<StationSpec>& specs,
                                   const std::function<void(const Station&, const StationSockets&)>& made) {
  const FileDescriptor hub = own_network();
  if (kernel_has_ipv6()) set_option("ipv6/conf/default/disable_ipv6", "1");
  std::vector<Station> stations;
  const auto keep = [&](std::pair<Station, StationSockets> next) {
    made(stations.emplace_back(std::move(next.first)), next.second);
    forget_proc_names();
  };
  side_by_side(
      static_cast<size_t>(std::ranges::count(specs, 0U, &StationSpec::rank)),
      std::min(allowed_cores().size(), kMostMadeAtOnce),
      [&](size_t number) { return make_station(specs[number], static_cast<uint32_t>(number), hub, nullptr); },
      keep);
  for (auto number = static_cast<uint32_t>(stations.size()); number < specs.size(); ++number)
    keep(make_station(specs[number], number, hub, &stations.at(specs[number].owner)));
  return stations;
}

std::vector<FileDescriptor> open_router_probes(const Station& station) {
  const auto open_there = [&] {
    enter_network(station.network);
    std::vector<FileDescriptor> probes;
    probes.push_back(open_probe(NETLINK_SOCK_DIAG));
    if (FileDescriptor connections = open_connections_probe()) probes.push_back(std::move(connections));
    return probes;
  };
  return std::async(std::launch::async, open_there).get();
}

void configure_interface(const Station& station, InterfaceParts parts) {
  if (station.is_device) return join_lan(station.interface, {station.endpoint, station.place}, parts);
  Netlink netlink;
  const auto add = [&](const std::string& address, const char* next_hop) {
    netlink.add_address(station.interface, address);
    // A route that a program adds can name the next hop only if another leads to it. IPv6's is link-local.
    if (!is_ipv6(address)) netlink.add_direct_route(station.interface, next_hop, station.rank);
    if (station.has_siblings)
      netlink.add_route(station.interface, next_hop,
                        {.rank = kLastRank, .table = table_of_link(station.rank)});
    netlink.add_route(station.interface, next_hop, {.rank = station.rank});
    for (const StationAlias& alias : station.aliases) {
      if (is_ipv6(alias.address) != is_ipv6(address)) continue;
      netlink.add_address(kLoopbackInterface, alias.address);
      netlink.add_route(station.interface, next_hop, {alias.peers, alias.address, station.rank});
    }
  };
  if (parts.ipv4) add(station.ipv4, kNextHop4);
  if (parts.neighbours) netlink.add_neighbour(station.interface, kNextHop4);
  if (!kernel_has_ipv6()) return;
  if (parts.ipv6) add(station.ipv6, kNextHop6);
  if (parts.neighbours) netlink.add_neighbour(station.interface, kNextHop6);
}

bool kernel_has_ipv6() { return std::filesystem::exists("/proc/sys/net/ipv6"); }

void enter_network(const FileDescriptor& network) {
  check_call(setns(network.get(), CLONE_NEWNET), "enter a network namespace");
}

}  // namespace skein

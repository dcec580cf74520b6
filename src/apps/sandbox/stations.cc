#include "apps/sandbox/stations.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/netlink.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sched.h>

#include <filesystem>

#include "apps/sandbox/congestion_control.hh"
#include "apps/sandbox/identity.hh"
#include "apps/sandbox/mounts.hh"
#include "apps/sandbox/segmentation.hh"
#include "apps/sandbox/side_by_side.hh"
#include "apps/sandbox/steering.hh"
#include "base/files.hh"

namespace skein {
namespace {

constexpr const char* kInterface = "eth0";
constexpr int kLoopbackInterface = 1;  // In every namespace.
// Half of a socket's buffer is window: 64 MB fills 1 Gbit/s over a round trip of 250 ms.
constexpr std::string_view kTcpBuffers = "4096 131072 67108864";
// About half of the work is under a lock of the whole machine, so more threads would only wait for it.
constexpr size_t kMostMadeAtOnce = 6;

FileDescriptor own_network() {
  return {open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC), "open a network namespace"};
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

// The calling thread is in `hub` before and after.
std::pair<Station, StationSockets> make_station(const StationSpec& spec, uint32_t number,
                                                const FileDescriptor& hub) {
  Netlink in_hub;
  check_call(unshare(CLONE_NEWNET | CLONE_NEWIPC), "make an endpoint's namespaces");
  Station station{spec,
                  number,
                  own_network(),
                  {open("/proc/thread-self/ns/ipc", O_RDONLY | O_CLOEXEC), "open an IPC namespace"}};
  set_station_options();
  station.congestion_control = choose_congestion_control(spec.host_name, spec.congestion_control);
  station.is_steered = !spec.receiving_core.empty() && steer_new_interfaces(spec.receiving_core.front());
  in_hub.add_veth(fmt::format("{}{}", kHubInterfacePrefix, station.number),
                  kFirstHubInterface + static_cast<int>(station.number), kInterface, station.network.get(),
                  spec.mtu, hardware_address_of(spec));
  station.interface = static_cast<int>(if_nametoindex(kInterface));
  turn_off_segmentation_offload(station.interface);
  bring_up_interfaces(station);
  configure_interface(station, {.ipv4 = true, .ipv6 = true});
  StationSockets sockets{listen_on_service_port(),
                         {socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE), "open a socket"}};
  if (station.is_steered) sockets.tap = open_tap(station.interface);
  enter_network(hub);
  return {std::move(station), std::move(sockets)};
}

}  // namespace

std::vector<Station> make_stations(const std::vector<StationSpec>& specs,
                                   const std::function<void(const Station&, const StationSockets&)>& made) {
  const FileDescriptor hub = own_network();
  if (kernel_has_ipv6()) set_option("ipv6/conf/default/disable_ipv6", "1");
  std::vector<Station> stations;
  side_by_side(
      specs.size(), std::min(allowed_cores().size(), kMostMadeAtOnce),
      [&](size_t number) { return make_station(specs[number], static_cast<uint32_t>(number), hub); },
      [&](std::pair<Station, StationSockets> next) {
        made(stations.emplace_back(std::move(next.first)), next.second);
        forget_proc_names();
      });
  return stations;
}

void configure_interface(const Station& station, InterfaceParts parts) {
  Netlink netlink;
  const auto add = [&](const std::string& address, const char* next_hop) {
    netlink.add_address(station.interface, address);
    netlink.add_route(station.interface, next_hop);
    const auto is_ipv6 = [](std::string_view text) { return text.find(':') != std::string_view::npos; };
    for (const StationAlias& alias : station.aliases) {
      if (is_ipv6(alias.address) != is_ipv6(address)) continue;
      netlink.add_address(kLoopbackInterface, alias.address);
      netlink.add_route(station.interface, next_hop, alias.peers, alias.address);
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

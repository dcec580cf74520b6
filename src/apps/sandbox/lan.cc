#include "apps/sandbox/lan.hh"

#include <fmt/format.h>
#include <net/if.h>

#include <filesystem>

#include "apps/sandbox/identity.hh"
#include "apps/sandbox/stations.hh"
#include "base/files.hh"

namespace skein {
namespace {

constexpr const char* kRoutersLocalAddress = "fe80::2";  // A router asks for its neighbours from such a one.

uint32_t number_of(LanPlace place) { return kFirstLanNumber + place.endpoint * kLanSize + place.number; }

// A container may have IPv6 switched off.
bool takes_ipv6() {
  return kernel_has_ipv6() && read_file("/proc/sys/net/ipv6/conf/default/disable_ipv6").starts_with('0');
}

void set_if_present(std::string_view option, std::string_view value) {
  const std::string file = fmt::format("/proc/sys/net/{}", option);
  if (std::filesystem::exists(file)) write_file(file, value);
}

void turn_off_if_present(std::string_view option) { set_if_present(option, "0"); }

// br_netfilter, where it is loaded, takes a bridge's frames through the IP layer's filters. A NAT then joins
// IPv6 fragments in the bridge, and forgets how large they were.
void keep_bridges_plain() {
  for (const char* const kind : {"iptables", "ip6tables", "arptables"})
    turn_off_if_present(fmt::format("bridge/bridge-nf-call-{}", kind));
}

// A bridge has no carrier while all its devices are down, and until a moment after the first is up.
void keep_neighbours_without_carrier() {
  turn_off_if_present(fmt::format("ipv4/conf/{}/arp_evict_nocarrier", kLanInterface));
  turn_off_if_present(fmt::format("ipv6/conf/{}/ndisc_evict_nocarrier", kLanInterface));
}

}  // namespace

std::string LanPlace::ipv4() const {
  const uint32_t whole = number_of(*this);
  return fmt::format("10.{}.{}.{}", whole >> 16, whole >> 8 & 0xff, whole & 0xff);
}

std::string LanPlace::ipv6() const {
  return fmt::format("fd00::{:x}:{:x}", number_of(*this) >> 16, number_of(*this) & 0xffff);
}

HardwareAddress LanPlace::hardware_address() const { return hardware_address_of({.ipv4 = ipv4()}); }

std::string LanPlace::port() const { return fmt::format("{}.{}", kLanInterface, number); }

int open_lan(uint32_t endpoint) {
  keep_bridges_plain();
  Netlink netlink;
  const int bridge = kLanBridge;
  netlink.add_bridge(kLanInterface, bridge, LanPlace{endpoint}.hardware_address());
  // While the bridge is down, the default route would send the LAN's packets round the sky.
  netlink.add_dead_end(LanPlace{endpoint, 0}.ipv4() + "/24");
  keep_neighbours_without_carrier();
  netlink.bring_up(bridge);
  give_router_addresses(bridge, endpoint);
  write_file("/proc/sys/net/ipv4/ip_forward", "1");
  hold_for_neighbours(bridge, false, kBytesAwaitingNeighbour);
  // Only so does an attached machine hear of a new hardware address.
  set_if_present(fmt::format("ipv4/conf/{}/arp_notify", kLanInterface), "1");
  if (!takes_ipv6()) return bridge;
  netlink.add_dead_end(LanPlace{endpoint, 0}.ipv6() + "/120");
  hold_for_neighbours(bridge, true, kBytesAwaitingNeighbour);
  set_if_present(fmt::format("ipv6/conf/{}/ndisc_notify", kLanInterface), "1");
  write_file("/proc/sys/net/ipv6/conf/all/forwarding", "1");
  // A link that is added later would otherwise say that it has joined the group of all routers.
  write_file("/proc/sys/net/ipv6/conf/default/forwarding", "0");
  return bridge;
}

void give_router_addresses(int bridge, uint32_t endpoint) {
  const LanPlace router{endpoint};
  Netlink netlink;
  netlink.add_address(bridge, router.ipv4() + "/24");
  if (!takes_ipv6()) return;
  netlink.add_address(bridge, router.ipv6() + "/120");
  netlink.add_address(bridge, fmt::format("{}/64", kRoutersLocalAddress));
}

void expect_on_lan(int bridge, LanPlace device) {
  Netlink netlink;
  netlink.expect_neighbour(bridge, device.ipv4());
  if (takes_ipv6()) netlink.expect_neighbour(bridge, device.ipv6());
}

// Another machine may have had the place before.
void add_cable_to_lan(int tap, LanPlace place) {
  const int bridge = open_lan(place.endpoint);
  Netlink netlink;
  for (const std::string& address : {place.ipv4(), place.ipv6()}) {
    if (is_ipv6(address) && !takes_ipv6()) continue;
    netlink.forget_neighbour(bridge, address);
  }
  netlink.add_to_bridge(tap, bridge);
}

void join_lan(int interface, LanPlace place, InterfaceParts parts) {
  constexpr uint32_t kLastResort = 1'000'000;
  const LanPlace router{place.endpoint};
  const auto rank = static_cast<uint32_t>(interface);  // Two routes to one prefix must differ in this.
  Netlink netlink;
  const auto add = [&](const std::string& address, const std::string& next_hop, const char* run_prefix) {
    netlink.add_address(interface, address);
    netlink.expect_neighbour(interface, next_hop);
    hold_for_neighbours(interface, is_ipv6(address), kBytesAwaitingNeighbour);
    // A device has no other network. A longer prefix would overrule what its programs do to the default
    // route.
    if (place.number < LanPlace::kFirstAttached) return netlink.add_route(interface, next_hop, {});
    netlink.add_route(interface, next_hop, {.prefix = run_prefix, .rank = rank});
    netlink.add_route(interface, next_hop, {.rank = kLastResort + rank});
  };
  if (parts.ipv4) add(place.ipv4() + "/24", router.ipv4(), "10.0.0.0/8");
  if (!parts.ipv6 || !takes_ipv6()) return;
  add(place.ipv6() + "/120", router.ipv6(), "fd00::/104");
  netlink.expect_neighbour(interface, kRoutersLocalAddress);
}

}  // namespace skein

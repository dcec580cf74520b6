#include "apps/sandbox/lan.hh"

#include <fmt/format.h>
#include <net/if.h>

#include "apps/sandbox/identity.hh"
#include "apps/sandbox/stations.hh"
#include "base/files.hh"

namespace skein {
namespace {

uint32_t number_of(LanPlace place) { return kFirstLanNumber + place.endpoint * kLanSize + place.number; }

// A container may have IPv6 switched off.
bool takes_ipv6() {
  return kernel_has_ipv6() && read_file("/proc/sys/net/ipv6/conf/default/disable_ipv6").starts_with('0');
}

void take_place(Netlink& netlink, int interface, LanPlace place) {
  netlink.bring_up(interface);
  netlink.add_address(interface, place.ipv4() + "/24");
  if (takes_ipv6()) netlink.add_address(interface, place.ipv6() + "/120");
}

}  // namespace

std::string LanPlace::ipv4() const {
  const uint32_t whole = number_of(*this);
  return fmt::format("10.{}.{}.{}", whole >> 16, whole >> 8 & 0xff, whole & 0xff);
}

std::string LanPlace::ipv6() const {
  return fmt::format("fd00::{:x}:{:x}", number_of(*this) >> 16, number_of(*this) & 0xffff);
}

int open_lan(uint32_t endpoint) {
  const LanPlace router{endpoint};
  Netlink netlink;
  netlink.add_bridge(kLanInterface, hardware_address_of({.ipv4 = router.ipv4()}));
  const auto bridge = static_cast<int>(if_nametoindex(kLanInterface));
  take_place(netlink, bridge, router);
  write_file("/proc/sys/net/ipv4/ip_forward", "1");
  if (!takes_ipv6()) return bridge;
  netlink.add_address(bridge, "fe80::2/64");  // A router asks for its neighbours from such an address.
  write_file("/proc/sys/net/ipv6/conf/all/forwarding", "1");
  // A link that is added later would otherwise say that it has joined the group of all routers.
  write_file("/proc/sys/net/ipv6/conf/default/forwarding", "0");
  return bridge;
}

void join_lan(int interface, LanPlace place) {
  constexpr uint32_t kLastResort = 1'000'000;
  const LanPlace router{place.endpoint};
  Netlink netlink;
  take_place(netlink, interface, place);
  netlink.add_route(interface, router.ipv4(), {"10.0.0.0/8"});
  netlink.add_route(interface, router.ipv4(), {.rank = kLastResort});
  if (!takes_ipv6()) return;
  netlink.add_route(interface, router.ipv6(), {"fd00::/104"});
  netlink.add_route(interface, router.ipv6(), {.rank = kLastResort});
}

}  // namespace skein

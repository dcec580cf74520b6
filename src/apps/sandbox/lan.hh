#pragma once

#include <cstdint>
#include <string>

#include "apps/sandbox/netlink.hh"

// The network behind an endpoint: a bridge in its namespace, for which it is the router. That of endpoint n
// is 10.16.0.0/24 + 256 n, and fd00::10:0/120 + 256 n.
namespace skein {

inline constexpr const char* kLanInterface = "lan";
// Its number, whatever a program calls it. It is far past those that the kernel gives out.
inline constexpr int kLanBridge = 1'000'000;
inline constexpr uint32_t kFirstLanNumber = 0x10'0000, kLanSize = 256, kEndOfLans = 0x40'0000;
// An answer to ARP may have to cross a cable, and a first burst waits for it.
inline constexpr uint32_t kBytesAwaitingNeighbour = 16 << 20;

// Of an IP packet for one of a run's addresses, whose last three bytes are its number.
inline bool is_for_lan(std::string_view packet) {
  constexpr size_t kNumberInIpv4 = 17, kNumberInIpv6 = 37;
  const uint32_t block = static_cast<uint8_t>(packet[packet[0] >> 4 == 4 ? kNumberInIpv4 : kNumberInIpv6]);
  return block << 16 >= kFirstLanNumber && block << 16 < kEndOfLans;
}

// Its place, if it is.
inline uint32_t lan_number_in(std::string_view packet) {
  constexpr size_t kLastInIpv4 = 19, kLastInIpv6 = 39;
  return static_cast<uint8_t>(packet[packet[0] >> 4 == 4 ? kLastInIpv4 : kLastInIpv6]);
}

// One member of a LAN.
struct LanPlace {
  static constexpr uint32_t kRouter = 1, kFirstDevice = 2, kFirstAttached = 100, kLastAttached = 199;

  uint32_t endpoint = 0, number = kRouter;

  std::string ipv4() const;
  std::string ipv6() const;
  // Of an interface that skein makes for it.
  HardwareAddress hardware_address() const;
  // The name of the bridge's port that leads to it.
  std::string port() const;
  // That port's number, if it is a cable's.
  int cables_port() const { return kLanBridge + static_cast<int>(number); }
};

// Gives the calling thread's namespace its LAN, unless it has it. Returns the bridge's number.
int open_lan(uint32_t endpoint);
// These three are for that namespace too.
void give_router_addresses(int bridge, uint32_t endpoint);
// See Netlink::expect_neighbour().
void expect_on_lan(int bridge, LanPlace device);
// Makes a tap the port of that place. It opens the LAN if need be.
void add_cable_to_lan(int tap, LanPlace place);

// Gives an interface of the calling thread's namespace that place's addresses, and routes through the router.
// A default route that the namespace has already still wins, for all but a run's own addresses. Those go to
// the first of its LANs. The interface must be up.
void join_lan(int interface, LanPlace place, InterfaceParts parts = {.ipv4 = true, .ipv6 = true});

}  // namespace skein

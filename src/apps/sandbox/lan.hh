#pragma once

#include <cstdint>
#include <string>

#include "apps/sandbox/netlink.hh"

// The network behind an endpoint: a bridge in its namespace, for which it is the router. That of endpoint n
// is 10.16.0.0/24 + 256 n, and fd00::10:0/120 + 256 n.
namespace skein {

inline constexpr const char* kLanInterface = "lan";
inline constexpr uint32_t kFirstLanNumber = 0x10'0000, kLanSize = 256;

// One member of a LAN.
struct LanPlace {
  static constexpr uint32_t kRouter = 1, kFirstDevice = 2, kFirstAttached = 100, kLastAttached = 199;

  uint32_t endpoint = 0, number = kRouter;

  std::string ipv4() const;
  std::string ipv6() const;
};

// Gives the calling thread's namespace its LAN, unless it has it. Returns the bridge's number.
int open_lan(uint32_t endpoint);

// Gives an interface of the calling thread's namespace that place's addresses, and routes through the router.
// A default route that the namespace has already still wins, for all but a run's own addresses.
void join_lan(int interface, LanPlace place);

}  // namespace skein

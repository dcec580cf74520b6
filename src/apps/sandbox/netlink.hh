#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "apps/sandbox/spec.hh"
#include "base/file_descriptor.hh"

struct nl_sock;

namespace skein {

inline constexpr uint32_t kLeastIpv6Mtu = 1280;

struct KernelRoute {
  std::string prefix = "default";
  std::string source;  // That packets take, unless it is empty.
  uint32_t rank = 0;   // Of two routes to one prefix, the lower is taken.
  std::optional<uint32_t> table;
};

inline bool is_ipv6(const std::string& address) { return address.find(':') != std::string::npos; }

struct InterfaceParts {
  bool ipv4 = false, ipv6 = false;  // An address and its routes.
  bool neighbours = false;          // Needed only if an application turns a station's ARP on.
};

struct InterfaceReport {
  bool has_carrier = false;  // So it is up, and so is a veth's other end.
  bool is_ready = false;     // The kernel has acted on the carrier, and started its queue.
  uint32_t mtu = 0, carrier_changes = 0, group = 0;
  uint64_t dropped_in = 0, dropped_out = 0;  // Frames.
  HardwareAddress hardware_address{};
};

// Configures the network namespace in which it was made. Every call throws std::runtime_error on failure.
// What is there already is left as it is.
class Netlink {
 public:
  Netlink();

  // This end is up at once, and takes frames of any size. The far end, in `far_namespace`, stays down.
  void add_veth(const std::string& name, int number, const char* far_name, int far_namespace,
                uint32_t far_mtu, const HardwareAddress& far_address);
  // The same, but both ends use ARP and multicast, and this one is a port of the bridge.
  void add_lan_veth(const std::string& name, int bridge, const char* far_name, int far_namespace,
                    const HardwareAddress& far_address);
  void add_bridge(const char* name, int number, const HardwareAddress& address);
  // And brings it up.
  void add_to_bridge(int interface, int bridge);
  void bring_up(int interface);
  void set_flag(int interface, unsigned flag, bool is_on);
  void set_hardware_address(int interface, const HardwareAddress& address);
  void set_mtu(int interface, uint32_t mtu);
  void set_group(int interface, uint32_t group);
  void set_queue_length(int interface, uint32_t frames);
  // The machine's default queue may drop frames, or pace them, and no count of the interface's shows that.
  void remove_queue(int interface);
  // The packets that its ingress queue has seen, modulo 2^32. Nothing if it has none, or one that also counts
  // what is sent.
  std::optional<uint64_t> count_ingress(int interface);
  // Nothing if it is no longer there.
  std::optional<InterfaceReport> report_on(int interface);
  void set_alias(int interface, const std::string& alias);
  // Empty if it has none, or is no longer there.
  std::string alias_of(int interface);
  bool is_veth(int interface);
  // That of a veth's other end, in any namespace. Nothing if it has none, or the kernel will not say.
  std::optional<uint32_t> mtu_of_peer(int interface);
  // With the broadcast address of its IPv4 subnet, if it has one.
  void add_address(int interface, const std::string& address);
  void add_route(int interface, const std::string& next_hop, const KernelRoute& spec);
  // To an address that is on the interface's own segment. `rank` is as in KernelRoute.
  void add_direct_route(int interface, const std::string& address, uint32_t rank);
  // Makes the prefix unreachable while it has no other route. Each `owner` has an entry of its own.
  void add_dead_end(const std::string& prefix, uint32_t owner = 0);
  void remove_dead_end(const std::string& prefix, uint32_t owner);
  // A permanent entry: no packet waits for it, and it takes no room in the table that all namespaces share.
  void add_neighbour(int interface, const std::string& address);
  // An empty entry that takes no room there either. ARP or neighbour discovery fills it in.
  void expect_neighbour(int interface, const std::string& address);
  void forget_neighbour(int interface, const std::string& address);
  // Every entry that was learned with that hardware address, or with any, is emptied, so the kernel asks
  // again.
  void doubt_neighbours(const std::optional<HardwareAddress>& old = {});

 private:
  std::unique_ptr<nl_sock, void (*)(nl_sock*)> socket_;
};

// The same as Netlink::report_on(), through a NETLINK_ROUTE socket of another namespace.
std::optional<InterfaceReport> report_on_interface(int socket, int interface);

// How much may wait for each neighbour's hardware address, on an interface of the calling thread's namespace.
void hold_for_neighbours(int interface, bool of_ipv6, uint32_t bytes);

}  // namespace skein

#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "apps/sandbox/spec.hh"
#include "base/file_descriptor.hh"

struct nl_sock;

namespace skein {

struct KernelRoute {
  std::string prefix = "default";
  std::string source;  // That packets take, unless it is empty.
  uint32_t rank = 0;   // Of two routes to one prefix, the lower is taken.
  std::optional<uint32_t> table;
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
  void add_bridge(const char* name, const HardwareAddress& address);
  // And brings it up.
  void add_to_bridge(int interface, int bridge);
  void bring_up(int interface);
  void add_address(int interface, const std::string& address);
  void add_route(int interface, const std::string& next_hop, const KernelRoute& spec);
  // Makes `next_hop` the way to everywhere for packets from `source`, in a table for that rank.
  void add_route_from(const std::string& source, int interface, const std::string& next_hop, uint32_t rank);
  // A permanent entry: no packet waits for it, and it takes no room in the table that all namespaces share.
  void add_neighbour(int interface, const std::string& address);

 private:
  std::unique_ptr<nl_sock, void (*)(nl_sock*)> socket_;
};

// How many frames an interface could not send, as a NETLINK_ROUTE socket in its namespace tells. Nothing if
// it is no longer there.
std::optional<uint64_t> frames_dropped_by(const FileDescriptor& socket, int interface);

}  // namespace skein

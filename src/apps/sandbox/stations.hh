#pragma once

#include <functional>
#include <string>
#include <vector>

#include "apps/sandbox/netlink.hh"
#include "apps/sandbox/spec.hh"
#include "base/file_descriptor.hh"

namespace skein {

struct Station : StationSpec {
  uint32_t number = 0;
  FileDescriptor network, ipc;  // Its namespaces.
  int interface = 0;            // Its number.
  bool is_steered = false;
  std::vector<FileDescriptor> mtu_listeners;  // Of the first of several links.
  // Its `devices`. They have no veth in the hub, their numbers follow all other stations', and it is their
  // `owner`.
  std::vector<Station> on_lan;
  bool is_device = false;
  uint32_t place = 0;  // A device's number on its LAN.
  int lan = 0;         // The number of its bridge, if it starts with one.
};

// What the host keeps of a station.
struct StationSockets {
  FileDescriptor listener;     // On kServicePort, if it owns its namespace.
  FileDescriptor probe;        // Of netlink, for asking about its interface.
  FileDescriptor tap;          // If it is steered.
  FileDescriptor counts;       // Of its namespace's interfaces, if it has devices.
  FileDescriptor sockets;      // Of NETLINK_SOCK_DIAG, if it has devices.
  FileDescriptor connections;  // Of NETLINK_NETFILTER, if it has devices and the kernel answers.
  std::vector<StationSockets> devices;
};

// The calling thread's network namespace becomes the hub, where every station's veth ends. It has no
// addresses, so nothing passes from one station to another but through a packet socket. `made` is called for
// each station in turn. A station's `congestion_control` is the one in use, even if its spec left it to the
// default.
std::vector<Station> make_stations(const std::vector<StationSpec>& specs,
                                   const std::function<void(const Station&, const StationSockets&)>& made);

// For a station without devices, what it lacks of StationSockets: `sockets`, and `connections` if any.
std::vector<FileDescriptor> open_router_probes(const Station& station);

// Adds those parts that are missing. Call it in the station's network namespace, with its interface up.
void configure_interface(const Station& station, InterfaceParts parts);

bool kernel_has_ipv6();

// Moves the calling thread to a network namespace.
void enter_network(const FileDescriptor& network);

}  // namespace skein

#pragma once

#include <cstdint>
#include <vector>

#include "apps/sandbox/spec.hh"
#include "base/file_descriptor.hh"

// The routing rules of an endpoint with several links. Programs read and change the main table, where each
// link has a default route. A link's own table has copies of the main one's routes by that link
// (route_copies.hh), and a plain default route as a last resort. In order:
//
//   fwmark LISTENER lookup main          See listen_for_path_mtus().
//   from ADDRESS to LAN lookup main
//   from ADDRESS lookup LINK
//   from ADDRESS unreachable             The link is down, so its table is empty.
//   lookup main suppress_prefixlength 0
//   oif INTERFACE lookup LINK
namespace skein {

// Of those rules and copies. It is no routing daemon's.
inline constexpr uint8_t kOwnRoutingProtocol = 115;

constexpr uint32_t table_of_link(uint32_t rank) { return 1000 + rank; }

// Adds one link's, in the calling thread's namespace. Unlike routes, they outlast its going down. Throws
// std::system_error.
void add_source_rules(const StationSpec& link, uint32_t endpoint);

// Linux notes a path's MTU on the route that the packet's source address leads to, which is in a link's
// table. But a socket with no address takes the main table's. Each raw socket of the packet's protocol has
// the MTU noted on its own route too, so these do that for the main table, for as long as they are open. TCP
// needs none.
std::vector<FileDescriptor> listen_for_path_mtus();

}  // namespace skein

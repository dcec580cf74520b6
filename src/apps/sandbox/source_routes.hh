#pragma once

#include <cstdint>

#include "apps/sandbox/spec.hh"

// The routing rules of an endpoint with several links. Each link has a table of its own, and a default route
// in the main one, which programs may read and change. In order:
//
//   from ADDRESS to LAN lookup main
//   from ADDRESS lookup LINK
//   from ADDRESS unreachable             The link is down, so its table is empty.
//   to PEERS lookup LINK                 For each alias.
//   lookup main suppress_prefixlength 0
//   oif INTERFACE lookup LINK
//   lookup main suppress_ifgroup LEADING
//   lookup LINK                          For each link in turn.
//
// Linux notes a path's MTU on the route that the packet's source address leads to. The last four rules give
// that same route to a socket with no address yet, in place of its twin in the main table.
namespace skein {

// The group of each link before which none is up.
inline constexpr uint32_t kLeadingGroup = 1000;

constexpr uint32_t table_of_link(uint32_t rank) { return 1000 + rank; }

// Adds one link's, in the calling thread's namespace. Unlike routes, they outlast its going down. Throws
// std::system_error.
void add_source_rules(const StationSpec& link, uint32_t endpoint);

}  // namespace skein

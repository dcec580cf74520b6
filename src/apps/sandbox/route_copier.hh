#pragma once

#include <cstdint>
#include <vector>

#include "apps/sandbox/stations.hh"

// Where a station's congestion control cannot be its namespace's default, TCP goes by a copy of the main
// routing table, in which every route names that algorithm. The main table is left to applications.
namespace skein {

// A socket's mark, for one whose program has chosen its congestion control. It goes by the main table.
inline constexpr uint32_t kOwnChoiceMark = 0x736b'0000;

// Both are called in the station's network namespace. This gives the station's `route_news`.
FileDescriptor send_tcp_to_copied_routes(const Station& station);
// The copy gets it first, so that no connection finds it without the algorithm.
void add_copied_default_route(const Station& station, Netlink& netlink, const std::string& next_hop);

// Starts a thread that keeps the copies up to date. It has every signal blocked, and `stations` must outlive
// it.
void keep_routes_copied(const std::vector<Station>& stations);

}  // namespace skein

#pragma once

#include <vector>

#include "apps/sandbox/lan.hh"
#include "apps/sandbox/stations.hh"

namespace skein {

// Keeps each station's and device's eth0 configured, as a network manager would. The kernel forgets routes
// and IPv6 addresses when eth0 goes down, or its MTU falls below what IPv6 needs; this puts them back when
// that is over. It also turns segmentation offload off again, as the driver of a card without it would.
//
// Call it in the hub. It starts a thread that takes no signals and lasts as long as the process, and so must
// `stations`.
void keep_interfaces(const std::vector<Station>& stations);

// Another such thread keeps each link's copies of routes (route_copies.hh). A copy comes a moment after its
// route. Returns a socket that gets a station's number, once, if a TCP connection of its began in such a
// moment and the route's options had changed.
FileDescriptor keep_copies_of_routes(const std::vector<Station>& stations);

// As join_lan(), and such a thread then keeps that interface's addresses and routes.
void keep_on_lan(int interface, LanPlace place);

}  // namespace skein

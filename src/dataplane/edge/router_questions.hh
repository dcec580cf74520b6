#pragma once

#include "apps/sandbox/sandbox.hh"
#include "dataplane/packet/ip_packet.hh"

// What the kernel of a station with a LAN would do with a packet that is about to arrive.
namespace skein {

// Its own destination, if it is of no connection that the kernel tracks.
IpAddress destination_after_nat(const Sandbox& sandbox, uint32_t station, const IpSummary& ip,
                                std::string_view packet);

// Whether a socket waits for it at that very address, as a transparent proxy's does at a device's.
bool has_socket_at_destination(const Sandbox& sandbox, uint32_t station, const IpSummary& ip);

// Whether that device, or else the station itself, now takes the address for its own.
bool holds_address(const Sandbox& sandbox, uint32_t station, std::optional<size_t> device,
                   const IpAddress& address);

// Has the station ask again who has the address, if it remembers any hardware address but that one.
void doubt_neighbour_unless(const Sandbox& sandbox, uint32_t station, const IpAddress& address,
                            const HardwareAddress& expected);

// The number of the LAN's port on which the address last answered, or 0.
int port_that_answers(const Sandbox& sandbox, uint32_t station, const IpAddress& address);

}  // namespace skein

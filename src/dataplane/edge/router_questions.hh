#pragma once

#include <set>

#include "apps/sandbox/sandbox.hh"
#include "dataplane/packet/ip_packet.hh"

// What the kernel of a station with a LAN would do with a packet that is about to arrive.
namespace skein {

// Nothing if it is of no connection that the kernel tracks.
std::optional<IpAddress> destination_after_nat(const Sandbox& sandbox, uint32_t station, const IpSummary& ip,
                                               std::string_view packet);

// Whether a socket of the station's waits at that very address, as a transparent proxy's does.
bool has_socket_at_destination(const Sandbox& sandbox, uint32_t station, const IpSummary& ip);

// Whether the station has had rules that could give a packet another destination.
bool has_firewall(const Sandbox& sandbox, uint32_t station);

// The same for all packets of a connection.
std::string flow_of(const IpSummary& ip, std::string_view packet);

// Whether that device of the station now takes packets for the address as its own.
bool is_address_of_device(const Sandbox& sandbox, uint32_t station, size_t device, const IpAddress& address);

struct RouteTaken {
  bool exists = false;
  std::optional<IpAddress> on_lan;  // The next hop, if it leads there.

  auto operator<=>(const RouteTaken&) const = default;  // NOLINT(modernize-use-nullptr)
};

// What the station's rules and routes now do with such a packet, if it comes by that link and has that mark.
RouteTaken route_of(const Sandbox& sandbox, uint32_t link, const IpSummary& ip, uint32_t mark = 0);

// The marks that programs' rules of that IP version look for. A rule that looks for none gives 0.
std::set<uint32_t> marks_in_rules(const Sandbox& sandbox, uint32_t station, IpVersion version);

// The station's entry for an address on its LAN.
struct Neighbour {
  enum State : uint8_t { kUnasked, kAsking, kAnswered, kFailed };

  State state = kUnasked;
  bool is_fixed = false;   // A program has set it.
  uint8_t flags = 0;       // The kernel's.
  uint32_t questions = 0;  // It grows during a round of them.
  std::string hardware_address;
};

Neighbour neighbour_on_lan(const Sandbox& sandbox, uint32_t station, const IpAddress& address);

// Has the station ask again who has the address.
void doubt_neighbour(const Sandbox& sandbox, uint32_t station, const IpAddress& address,
                     const Neighbour& entry);

// The same, and it loses the packets that wait for the answer.
void discard_for_neighbour(const Sandbox& sandbox, uint32_t station, const IpAddress& address,
                           const Neighbour& entry);

// The number of the LAN's port on which it was last heard, or 0.
int port_of_neighbour(const Sandbox& sandbox, uint32_t station, const Neighbour& entry);

}  // namespace skein

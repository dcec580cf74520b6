#pragma once

#include <array>
#include <string>

#include "apps/sandbox/lan.hh"
#include "apps/sandbox/spec.hh"
#include "dataplane/packet/ip_packet.hh"
#include "model/topology/network.hh"

// Addresses follow from nodes' numbers, so every host knows them all:
//
//   endpoint n   10.0.0.1 + n     fd00::1 + n
//   its LAN      10.16.0.0/24 + 256 n, and the same in fd00::10:0/108
//   router n     10.128.0.1 + n   fd00::80:1 + n
//   fleet n      10.96.0.1 + n    fd00::60:1 + n
//   caller n     10.64.0.1 + n    fd00::40:1 + n    Endpoint n, as it sends to a fleet.
namespace skein {

// An address is a prefix and then a 24-bit number.
IpAddress numbered_address(uint32_t number, IpVersion version);
struct NumberRange {
  uint32_t first = 0, count = 0;
};
// The numbers of all that a packet can be sent to: endpoints, LANs, callers and fleets.
using RunAddresses = std::array<NumberRange, 4>;
RunAddresses addresses_of(const Scenario& scenario);

// Requires an endpoint or a router.
IpAddress address_of(const Network& network, NodeId node, IpVersion version);
// kNoNode unless the address is an endpoint's, or a fleet's: see fleet_node(). An endpoint without NAT has
// its LAN's too.
NodeId endpoint_at(const Network& network, const IpAddress& address);
// Nothing unless it is in the range of LANs. Its endpoint may not exist.
std::optional<LanPlace> lan_place_at(const IpAddress& address);
IpAddress address_on_lan(LanPlace place, IpVersion version);
// Whether it is on a LAN behind NAT, and so has no place in the network.
bool is_behind_nat(const Network& network, const IpAddress& address);
// The number of the endpoint whose own address this would be. If there is none, one that no endpoint has.
uint32_t owner_of(const IpAddress& address);

// A node's name as one word: "Aerzen, Germany" becomes "Aerzen-Germany".
std::string host_name_for(std::string_view name);
// The lines of /etc/hosts for an endpoint or a router.
std::string hosts_lines(const Network& network, NodeId node);
// /etc/hosts as applications first see it. Every look-up reads it all, so routers are left until they are
// met.
std::string hosts_file(const Network& network);

// What the sandbox needs to set an endpoint up.
StationSpec describe_station(const Network& network, EndpointId endpoint, Cores receiving_core);

}  // namespace skein

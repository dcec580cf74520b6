#include "dataplane/access/addresses.hh"

#include <fmt/format.h>
#include <strings.h>

#include <algorithm>
#include <cctype>

#include "apps/sandbox/lan.hh"
#include "model/scenario/devices.hh"
#include "model/topology/fleets.hh"

namespace skein {
namespace {

// An address is a prefix and then a 24-bit number.
constexpr uint32_t kFirstEndpoint = 1, kFirstRouter = 0x80'0001;
constexpr uint32_t kCallers = 0x40'0000, kFleets = 0x60'0000;  // Each is a block of 16 bits.

size_t last_byte(IpVersion version) { return version == IpVersion::k4 ? 3 : 15; }

IpAddress numbered(uint32_t number, IpVersion version) {
  IpAddress address{version, {version == IpVersion::k4 ? uint8_t{10} : uint8_t{0xfd}}};
  for (size_t at = last_byte(version); number != 0; --at, number >>= 8)
    address.bytes[at] = static_cast<uint8_t>(number);
  return address;
}

uint32_t number_in(const IpAddress& address) {
  const size_t last = last_byte(address.version);
  uint32_t number = 0;
  for (size_t at = last - 2; at <= last; ++at) number = number << 8 | address.bytes[at];
  return number;
}

// Look-ups ignore letter case, so a gateway "London" would otherwise answer for the endpoint "london".
std::string distinct_name(const Network& network, NodeId node) {
  const std::string name = host_name_for(network.name(node));
  const auto is_namesake = [&](const Endpoint& endpoint) {
    return strcasecmp(endpoint.own_name().c_str(), name.c_str()) == 0;
  };
  const std::vector<Endpoint>& endpoints = network.scenario().endpoints;
  return network.is_router(node) && std::any_of(endpoints.begin(), endpoints.end(), is_namesake)
             ? name + "/gateway"
             : name;
}

// A server that is bound to no address answers from the one that its route gives. So a fleet is called from
// an address of its own kind, and the route back to those gives the fleet's.
std::vector<StationAlias> aliases_of(const Scenario& scenario, uint32_t endpoint) {
  std::vector<StationAlias> aliases;
  const auto add = [&](uint32_t own, uint32_t peers) {
    aliases.push_back({numbered(own, IpVersion::k4).text(), numbered(peers, IpVersion::k4).text() + "/16"});
    aliases.push_back({numbered(own, IpVersion::k6).text(), numbered(peers, IpVersion::k6).text() + "/112"});
  };
  if (!scenario.fleets.empty() && !scenario.endpoints[endpoint].link.is_ground)
    add(kCallers + 1 + endpoint, kFleets);
  for (uint32_t at = 0; at < scenario.fleets.size(); ++at) {
    if (endpoint - scenario.fleets[at].first < scenario.fleets[at].count) add(kFleets + 1 + at, kCallers);
  }
  return aliases;
}

std::string lines_naming(const Network& network, NodeId node, std::string_view names) {
  return fmt::format("{1} {0}\n{2} {0}\n", names, address_of(network, node, IpVersion::k4).text(),
                     address_of(network, node, IpVersion::k6).text());
}

}  // namespace

IpAddress numbered_address(uint32_t number, IpVersion version) { return numbered(number, version); }

RunAddresses addresses_of(const Scenario& scenario) {
  const auto endpoints = static_cast<uint32_t>(scenario.endpoints.size());
  const auto fleets = static_cast<uint32_t>(scenario.fleets.size());
  return {{{kFirstEndpoint, endpoints},
           {kFirstLanNumber, endpoints * kLanSize},
           {kCallers + 1, fleets == 0 ? 0 : endpoints},
           {kFleets + 1, fleets}}};
}

IpAddress address_of(const Network& network, NodeId node, IpVersion version) {
  return numbered(
      network.is_router(node) ? kFirstRouter + index_of(node) : kFirstEndpoint + network.terminal_of(node),
      version);
}

NodeId endpoint_at(const Network& network, const IpAddress& address) {
  const uint32_t number = number_in(address);
  if (const uint32_t fleet = number - kFleets - 1; fleet < network.scenario().fleets.size())
    return address == numbered(number, address.version) ? fleet_node(fleet) : kNoNode;
  if (const uint32_t router = (number - kFirstLanNumber) / kLanSize; router < network.endpoints()) {
    const Endpoint& own = network.scenario().endpoints[router];
    const bool is_routed = address == numbered(number, address.version) && !own.has_nat && !own.link.first;
    return is_routed ? network.terminal_node(router) : kNoNode;
  }
  const bool is_caller = number > kCallers && !network.scenario().fleets.empty();
  const uint32_t endpoint = number - (is_caller ? kCallers : 0) - kFirstEndpoint;
  if (endpoint >= network.endpoints() || address != numbered(number, address.version)) return kNoNode;
  return network.endpoint_node(EndpointId{endpoint});
}

std::optional<LanPlace> lan_place_at(const IpAddress& address) {
  const uint32_t number = number_in(address);
  if (number < kFirstLanNumber || number >= kEndOfLans || address != numbered(number, address.version))
    return std::nullopt;
  return LanPlace{(number - kFirstLanNumber) / kLanSize, number % kLanSize};
}

IpAddress address_on_lan(LanPlace place, IpVersion version) {
  return numbered(kFirstLanNumber + place.endpoint * kLanSize + place.number, version);
}

bool is_behind_nat(const Network& network, const IpAddress& address) {
  const std::optional<LanPlace> place = lan_place_at(address);
  return place && place->endpoint < network.endpoints() &&
         network.scenario().endpoints[place->endpoint].has_nat;
}

uint32_t owner_of(const IpAddress& address) {
  const uint32_t number = number_in(address);
  return address == numbered(number, address.version) ? number - kFirstEndpoint : UINT32_MAX;
}

std::string host_name_for(std::string_view name) {
  std::string word;
  bool after_gap = false;
  for (const char letter : name) {
    const auto byte = static_cast<unsigned char>(letter);
    const bool is_kept = std::isalnum(byte) != 0 || byte > INT8_MAX ||
                         std::string_view{"-_./"}.find(letter) != std::string_view::npos;
    if (is_kept && after_gap && !word.empty()) word += '-';
    if (is_kept) word += letter;
    after_gap = !is_kept;
  }
  return word.empty() ? "unnamed" : word;
}

std::string hosts_lines(const Network& network, NodeId node) {
  return lines_naming(network, node, distinct_name(network, node));
}

std::string hosts_file(const Network& network) {
  std::string file = "127.0.0.1 localhost\n::1 localhost ip6-localhost\n";
  for (uint32_t number = kFleets + 1; const Fleet& fleet : network.scenario().fleets) {
    for (const IpVersion version : {IpVersion::k4, IpVersion::k6})
      file += fmt::format("{} {}\n", numbered(number, version).text(), fleet.name);
    ++number;
  }
  for (uint32_t number = 0; number < network.endpoints(); ++number) {
    const Endpoint& endpoint = network.scenario().endpoints[number];
    const bool is_first_link = !endpoint.link.name.empty() && !endpoint.link.first;
    file += lines_naming(network, network.terminal_node(number),
                         (is_first_link ? endpoint.own_name() + ' ' : "") + host_name_for(endpoint.name));
  }
  for (const auto& [name, device] : devices_by_name(network.scenario())) {
    const LanPlace place{device.endpoint, LanPlace::kFirstDevice + device.device - 1};
    file += fmt::format("{1} {0}\n{2} {0}\n", name, place.ipv4(), place.ipv6());
  }
  return file;
}

StationSpec describe_station(const Network& network, EndpointId endpoint, Cores receiving_core) {
  const NodeId node = network.endpoint_node(endpoint);
  const std::vector<Endpoint>& all = network.scenario().endpoints;
  const Endpoint& own = all[index_of(endpoint)];
  const StackSettings& stack = own.stack;
  StationSpec spec{.host_name = host_name_for(own.own_name()),
                   .ipv4 = address_of(network, node, IpVersion::k4).text(),
                   .ipv6 = address_of(network, node, IpVersion::k6).text(),
                   .receiving_core = std::move(receiving_core),
                   .mtu = stack.mtu,
                   .congestion_control = stack.congestion_control,
                   .is_stand_in = stack.is_stand_in,
                   .aliases = aliases_of(network.scenario(), index_of(endpoint))};
  if (!own.link.name.empty()) spec.interface_name = own.link.name;
  spec.endpoint = index_of(endpoint);
  spec.has_nat = own.has_nat;
  for (uint32_t device = 1; device <= own.devices.size(); ++device)
    spec.devices.push_back(name_of(network.scenario(), {spec.endpoint, device}));
  spec.expects_multipath = all.back().link.first.has_value();
  for (const uint32_t server : stack.name_servers)
    spec.name_servers.push_back(address_of(network, network.terminal_node(server), IpVersion::k4).text());
  return spec;
}

}  // namespace skein

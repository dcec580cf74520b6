#include "model/scenario/devices.hh"

#include <fmt/format.h>

#include "base/text.hh"
#include "model/scenario/counted_endpoints.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/reading.hh"
#include "model/scenario/suggest.hh"

namespace skein {
namespace {

constexpr size_t kMostDevicesOnLan = 64;

void read_lan(Section& section, Names& host_names, Endpoint& endpoint) {
  endpoint.has_nat = section.has("nat") && section.flag("nat", false);
  if (section.has("devices")) endpoint.devices = section.texts("devices");
  if (endpoint.devices.size() > kMostDevicesOnLan)
    section.refuse("devices", fmt::format("an endpoint may have {}; name fewer", kMostDevicesOnLan));
  for (const std::string& device : endpoint.devices) {
    if (const auto problem = name_problem(device, NameUse::kHost)) section.refuse("devices", *problem);
    host_names.check_unused(lower_case(device), section.origin("devices"));
    host_names.add(lower_case(endpoint.own_name() + '.' + device), section.origin("devices"));
  }
}

void read_notices_of(Reading& reading, Section& section, uint32_t reader) {
  std::vector<Endpoint>& endpoints = reading.scenario.endpoints;
  std::vector<std::string> names;
  for (const std::string& text : section.texts("notices_of")) {
    if (names.size() > kMaxEndpoints) break;  // One is there twice, and is refused.
    std::ranges::move(names_meant_by(reading, text), std::back_inserter(names));
  }
  for (const std::string& name : names) {
    const uint32_t other = reading.endpoints.require(name, section, "notices_of");
    if (endpoints[other].own_name() != name)
      section.refuse("notices_of", fmt::format("{} is a link; name its endpoint", excerpt(name)));
    if (other == reader || std::ranges::count(endpoints[reader].notices_of, other) > 0)
      section.refuse("notices_of", fmt::format("this endpoint gets those of {} already; remove it", name));
    if (endpoints[other].is_server())
      section.refuse("notices_of", fmt::format("{} is a server, and has no notices; name a terminal", name));
    endpoints[reader].notices_of.push_back(other);
  }
}

}  // namespace

void read_devices_and_readers(Reading& reading, const std::vector<Section*>& sections, Names& host_names) {
  size_t namespaces = reading.scenario.endpoints.size();
  for (uint32_t number = 0; number < sections.size(); ++number) {
    read_lan(*sections[number], host_names, reading.scenario.endpoints[number]);
    namespaces += reading.scenario.endpoints[number].devices.size();
    if (sections[number]->has("notices_of")) read_notices_of(reading, *sections[number], number);
  }
  if (namespaces <= kMaxEndpoints) return;
  reading.top.refuse(
      "endpoints",
      fmt::format("with their links and devices, these pass the limit of {}; use fewer", kMaxEndpoints));
}

std::map<std::string, DevicePlace> devices_by_name(const Scenario& scenario) {
  std::map<std::string, size_t> uses;
  for (const Endpoint& endpoint : scenario.endpoints) {
    for (const std::string& device : endpoint.devices) ++uses[lower_case(device)];
  }
  std::map<std::string, DevicePlace> places;
  for (uint32_t endpoint = 0; endpoint < scenario.endpoints.size(); ++endpoint) {
    DevicePlace place{endpoint};
    for (const std::string& device : scenario.endpoints[endpoint].devices) {
      ++place.device;
      places[name_of(scenario, place)] = place;
      if (uses[lower_case(device)] == 1) places.emplace(device, place);
    }
  }
  return places;
}

std::string name_of(const Scenario& scenario, DevicePlace place) {
  const Endpoint& endpoint = scenario.endpoints[place.endpoint];
  return endpoint.own_name() + (place.device == 0 ? "" : '.' + endpoint.devices[place.device - 1]);
}

}  // namespace skein

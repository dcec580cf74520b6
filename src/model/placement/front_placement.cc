#include "model/placement/front_placement.hh"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.hh"

namespace skein {

std::optional<HostId> host_asked_for_front(const Scenario& scenario,
                                           std::span<const std::string> host_names) {
  const Endpoint* first = nullptr;
  for (const Endpoint& endpoint : scenario.endpoints) {
    if (endpoint.host.empty()) continue;
    if (first == nullptr) first = &endpoint;
    if (endpoint.host == first->host) continue;
    throw InputError(fmt::format(
        R"(with background.lead one host has every endpoint, but "{}" asks for host "{}" and "{}" for "{}"; )"
        "name one host, or run without a lead",
        first->name, first->host, endpoint.name, endpoint.host));
  }
  const auto named = first == nullptr ? host_names.end() : std::ranges::find(host_names, first->host);
  if (named == host_names.end()) return std::nullopt;
  return static_cast<HostId>(named - host_names.begin());
}

std::optional<HostId> place_front(const Scenario& scenario, std::span<const std::string> host_names,
                                  std::span<const HostPower> powers) {
  if (!scenario.background.has_lead()) return std::nullopt;
  const auto chosen = std::ranges::find_if(powers, &HostPower::has_front);
  return host_asked_for_front(scenario, host_names)
      .value_or(static_cast<HostId>(chosen == powers.end() ? 0 : chosen - powers.begin()));
}

bool front_rests(const Scenario& scenario, size_t hosts, bool is_light) {
  constexpr size_t kHostsToSpareOne = 4;
  return !scenario.endpoints.empty() && hosts >= (is_light ? 2 : kHostsToSpareOne);
}

}  // namespace skein

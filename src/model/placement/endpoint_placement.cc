#include "model/placement/endpoint_placement.hh"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "base/errors.hh"
#include "model/scenario/named_pairs.hh"

namespace skein {
namespace {

// A command that many endpoints run says less about any of them, and may only hold a name by chance, as
// `irtt server` does.
std::vector<const App*> most_telling_first(const std::vector<App>& apps) {
  std::map<std::pair<std::string_view, std::string_view>, size_t> uses;
  std::vector<const App*> order;
  for (const App& app : apps) {
    ++uses[{app.exports, app.command}];
    order.push_back(&app);
  }
  std::ranges::stable_sort(order, {}, [&](const App* app) { return uses[{app->exports, app->command}]; });
  return order;
}

bool may_go_anywhere(const Endpoint& endpoint) { return endpoint.host.empty() && !endpoint.satellite; }

// For each endpoint, the first of those that it should share a host with.
std::vector<size_t> group_talkers(const Scenario& scenario, size_t hosts) {
  std::map<std::string, size_t, std::less<>> movable;
  for (size_t at = 0; at < scenario.endpoints.size(); ++at) {
    const Endpoint& endpoint = scenario.endpoints[at];
    if (may_go_anywhere(endpoint) && !endpoint.link.first) movable.emplace(endpoint.own_name(), at);
  }
  const auto room = static_cast<ptrdiff_t>((movable.size() + hosts - 1) / hosts);
  std::vector<size_t> group_of(scenario.endpoints.size());
  std::iota(group_of.begin(), group_of.end(), 0);
  for (const App* app : most_telling_first(scenario.apps)) {
    if (!may_go_anywhere(scenario.endpoints[app->endpoint])) continue;
    const std::string script = app->exports + command_with_index(scenario, *app);
    for (const std::string_view word : words_of(script)) {
      const auto named = movable.find(word);
      if (named == movable.end()) continue;
      const auto [first, second] = std::minmax({group_of[app->endpoint], group_of[named->second]});
      if (std::ranges::count(group_of, first) + std::ranges::count(group_of, second) <= room)
        std::ranges::replace(group_of, second, first);
    }
  }
  return group_of;
}

HostId named_host(const Endpoint& endpoint, std::span<const std::string> host_names) {
  const auto named = std::find(host_names.begin(), host_names.end(), endpoint.host);
  if (named != host_names.end()) return static_cast<HostId>(named - host_names.begin());
  throw InputError(
      fmt::format("endpoint \"{}\" asks for host \"{}\", but this run's hosts are {}; name one of "
                  "them, or leave `host` out",
                  endpoint.name, endpoint.host, fmt::join(host_names, ", ")));
}

}  // namespace

std::vector<HostId> place_endpoints(const Scenario& scenario, std::span<const std::string> host_names,
                                    HostSet slow) {
  const HostSet all = first_hosts(host_names.size());
  const std::vector<HostId> hosts = hosts_in(slow == all ? all : all & ~slow);
  const std::vector<size_t> group_of = group_talkers(scenario, hosts.size());
  std::vector<ptrdiff_t> given(hosts.size());
  std::vector<HostId> host_of;
  for (size_t at = 0; at < group_of.size(); ++at) {
    if (const std::optional<uint32_t> first = scenario.endpoints[at].link.first) {
      host_of.push_back(host_of[*first]);
    } else if (!scenario.endpoints[at].host.empty()) {
      host_of.push_back(named_host(scenario.endpoints[at], host_names));
    } else if (scenario.endpoints[at].satellite) {
      host_of.push_back(HostId{0});  // Until place() has dealt the satellites out.
    } else if (group_of[at] != at) {
      host_of.push_back(host_of[group_of[at]]);
    } else {
      const auto emptiest = std::min_element(given.begin(), given.end());
      *emptiest += std::ranges::count(group_of, at);
      host_of.push_back(hosts[static_cast<size_t>(emptiest - given.begin())]);
    }
  }
  return host_of;
}

}  // namespace skein

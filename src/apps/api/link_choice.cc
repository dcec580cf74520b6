#include "apps/api/link_choice.hh"

#include <fmt/format.h>

namespace skein {
namespace {

void add_links_of(const Scenario& scenario, uint32_t first, std::vector<EndpointId>& links) {
  links.push_back(EndpointId{first});
  if (scenario.endpoints[first].link.name.empty()) return;
  for (uint32_t later = first + 1; later < scenario.endpoints.size(); ++later) {
    if (scenario.endpoints[later].link.first == first) links.push_back(EndpointId{later});
  }
}

// No name needs escaping.
std::optional<std::string_view> value_in(std::string_view query, std::string_view key) {
  while (!query.empty()) {
    const std::string_view pair = query.substr(0, query.find('&'));
    if (pair.starts_with(key) && pair.substr(key.size()).starts_with('=')) return pair.substr(key.size() + 1);
    query.remove_prefix(std::min(query.size(), pair.size() + 1));
  }
  return std::nullopt;
}

}  // namespace

std::vector<EndpointId> links_heard_by(const Scenario& scenario, EndpointId endpoint) {
  std::vector<EndpointId> links;
  add_links_of(scenario, index_of(endpoint), links);
  for (const uint32_t other : scenario.endpoints[index_of(endpoint)].notices_of)
    add_links_of(scenario, other, links);
  return links;
}

bool are_notices_awaited(const Scenario& scenario, EndpointId link) {
  const uint32_t first = scenario.endpoints[index_of(link)].link.first.value_or(index_of(link));
  const auto asks = [&](const Endpoint& reader) { return std::ranges::count(reader.notices_of, first) > 0; };
  return (scenario.notices != NoticeSettings{.lead = std::chrono::seconds{1}} && !scenario.apps.empty()) ||
         std::ranges::any_of(scenario.endpoints, asks);
}

LinkChoice choose_links(const Scenario& scenario, EndpointId endpoint, std::string_view query,
                        bool of_notices) {
  std::vector<EndpointId> all;
  if (of_notices) {
    all = links_heard_by(scenario, endpoint);
  } else {
    add_links_of(scenario, index_of(endpoint), all);
  }
  const std::optional<std::string_view> owner = of_notices ? value_in(query, "endpoint") : std::nullopt,
                                        name = value_in(query, "link");
  LinkChoice choice;
  std::vector<std::string_view> known;
  for (const EndpointId id : all) {
    const Endpoint& link = scenario.endpoints[index_of(id)];
    known.push_back(link.name);
    if ((!owner || *owner == link.own_name()) && (!name || *name == link.link.name))
      choice.links.push_back(id);
  }
  if (choice.links.empty()) {
    choice.problem = fmt::format("this answers only for {}{}", fmt::join(known, ", "),
                                 of_notices ? "; name other endpoints in this one's notices_of" : "");
  }
  return choice;
}

}  // namespace skein

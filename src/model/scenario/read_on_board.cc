#include "model/scenario/read_on_board.hh"

#include <fmt/format.h>

#include <cctype>
#include <numeric>
#include <set>

#include "base/text.hh"
#include "model/scenario/counted_endpoints.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/stack_settings.hh"
#include "model/scenario/suggest.hh"

namespace skein {
namespace {

// "cache" on "s/4/7" is "cache-s-4-7".
std::string name_in_fleet(const Section& section, const std::string& fleet, std::string satellite) {
  std::ranges::replace_if(
      satellite, [](unsigned char letter) { return std::isalnum(letter) == 0 && letter != '_'; }, '-');
  std::string name = fmt::format("{}-{}", fleet, satellite);
  if (const std::optional<std::string> problem = name_problem(name, NameUse::kHost))
    section.refuse("name", fmt::format("with its satellite's name after it, {}", *problem));
  return name;
}

uint32_t read_gateway_set(Reading& reading, const Section& section, const std::vector<std::string>& names) {
  Scenario& scenario = reading.scenario;
  std::vector<uint32_t> gateways;
  if (names == std::vector<std::string>{"gateway"}) {
    gateways.resize(scenario.gateways.size());
    std::iota(gateways.begin(), gateways.end(), 0);
  } else {
    for (const std::string& name : names) gateways.push_back(reading.gateways.require(name, section, "to"));
  }
  if (gateways.empty())
    section.refuse("to", R"(there are no gateways; add [[gateways]], or the preset "starlink-gateways")");
  std::vector<std::vector<uint32_t>>& sets = scenario.gateway_sets;
  const auto place = static_cast<uint32_t>(std::ranges::find(sets, gateways) - sets.begin());
  if (place == sets.size()) sets.push_back(std::move(gateways));
  return place;
}

}  // namespace

void read_on_board(Reading& reading, Section& section, Words keys, SatellitePatterns& satellites,
                   Names& host_names) {
  Scenario& scenario = reading.scenario;
  for (const std::string_view own : with_stack_keys({"name", "satellite", "board_delay", "host"}))
    std::erase(keys, own);
  section.forbid({"count"},
                 R"(a satellite has one of each; for more, give satellite a pattern like "s/4/*")");
  section.forbid(keys, "an endpoint on a satellite has no place and no terminal; remove this, or satellite");
  const std::string name = read_name(section, "name", NameUse::kHost), origin = section.origin("name");
  const auto take_name = [&](const std::string& taken) {
    reading.gateways.check_unused(taken, origin);
    host_names.add(lower_case(taken), origin);
  };
  const std::vector<uint32_t> carriers = satellites.read(section, "satellite");
  const bool is_fleet =
      section.is_list("satellite") || section.text("satellite") != satellites.name(carriers.front());
  if (is_fleet) {
    take_name(name);
    scenario.fleets.push_back(
        {name, static_cast<uint32_t>(scenario.endpoints.size()), static_cast<uint32_t>(carriers.size())});
  }
  Endpoint endpoint{.settings = reading.terminal,
                    .ground_delay = section.time("board_delay", kDelays, "0 ms")};
  if (section.has("host")) endpoint.host = read_name(section, "host", NameUse::kLabel);
  for (const uint32_t satellite : carriers) {
    endpoint.name = is_fleet ? name_in_fleet(section, name, satellites.name(satellite)) : name;
    endpoint.satellite = satellite;
    endpoint.place = satellites.place_at_start(satellite);
    take_name(endpoint.name);
    reading.endpoints.add(endpoint.name, origin);
    scenario.endpoints.push_back(endpoint);
  }
}

NamedEndpoints read_endpoint_names(const Reading& reading, Section& section, std::string_view key) {
  const Scenario& scenario = reading.scenario;
  const std::vector<std::string> texts = section.texts(key);
  std::vector<std::string> names;
  for (const std::string& text : texts) {
    const size_t before = names.size();
    if (before > kMaxApps) break;  // The caller refuses so many.
    if (const auto fleet = std::ranges::find(scenario.fleets, text, &Fleet::name);
        fleet != scenario.fleets.end()) {
      for (uint32_t at = 0; at < fleet->count; ++at)
        names.push_back(scenario.endpoints[fleet->first + at].name);
    } else if (is_pattern(text)) {
      for (const Endpoint& endpoint : scenario.endpoints) {
        if ((endpoint.satellite || endpoint.index) && fits_pattern(endpoint.name, text))
          names.push_back(endpoint.name);
      }
    } else {
      std::ranges::move(names_meant_by(reading, text), std::back_inserter(names));
    }
    if (names.size() > before) continue;
    section.refuse(
        key,
        fmt::format(
            R"(no endpoint on a satellite has a name that fits {}, nor one of a count; they are named like "cache-s-4-7" and "user-0")",
            excerpt(text)));
  }
  const bool is_single = texts.size() == 1 && names == texts;
  return {std::move(names), is_single};
}

bool read_sides_from_satellites(Reading& reading, Section& section, SatellitePatterns& satellites,
                                Traffic& traffic) {
  const auto is_of_satellites = [&](const std::string& name) {
    const size_t slash = name.find('/');
    return !reading.groups.find(name) && !reading.pops.find(name) && !reading.gateways.find(name) &&
           (is_pattern(name) || (slash != std::string::npos && reading.shells.find(name.substr(0, slash))));
  };
  const bool is_from_satellites = std::ranges::any_of(section.texts("from"), is_of_satellites);
  const std::vector<std::string> to = section.texts("to");
  if (std::ranges::any_of(to, is_of_satellites))
    section.refuse("to", R"(synthetic traffic ends on the ground; name a group, or write "gateway")");
  if (!is_from_satellites) return false;
  if (traffic.users)
    section.refuse("from", "users that back off are terminals; remove model, or name a group");
  traffic.satellites = satellites.read(section, "from");
  if (std::set(to.begin(), to.end()).size() < to.size()) section.refuse("to", "name each once");
  if (reading.groups.find(to.front())) {
    for (const std::string& name : to) traffic.to.push_back(reading.groups.require(name, section, "to"));
  } else {
    traffic.gateway_set = read_gateway_set(reading, section, to);
  }
  return true;
}

}  // namespace skein

#include "model/scenario/talking_pairs.hh"

#include <fmt/format.h>

#include <string>

#include "model/scenario/named_pairs.hh"
#include "model/scenario/reading.hh"

namespace skein {
namespace {

// An endpoint with several links is named for all of them.
std::vector<uint32_t> links_named(const Reading& reading, const Section& section, const std::string& name) {
  const std::vector<Endpoint>& endpoints = reading.scenario.endpoints;
  const uint32_t first = reading.endpoints.require(name, section, "pairs");
  std::vector<uint32_t> links{first};
  for (uint32_t next = first + 1; next < endpoints.size() && endpoints[next].own_name() == name; ++next)
    links.push_back(next);
  return links;
}

}  // namespace

void read_talking_pairs(Reading& reading, Section& section) {
  constexpr std::string_view kForm =
      R"(write a list in which each entry names two endpoints, like [["client", "server"]])";
  if (!section.is_list("pairs")) section.refuse("pairs", kForm);
  std::vector<std::string> written;
  for (const toml::node& entry : *section.value("pairs").as_array()) {
    const toml::array* const ends = entry.as_array();
    if (ends == nullptr || ends->size() != 2 || !ends->is_homogeneous<std::string>())
      section.refuse("pairs", kForm);
    const std::string &one = ends->front().as_string()->get(), &other = ends->back().as_string()->get();
    if (one == other) section.refuse("pairs", kForm);
    for (const uint32_t from : links_named(reading, section, one)) {
      for (const uint32_t to : links_named(reading, section, other))
        reading.scenario.talking_pairs.emplace_back(from, to);
    }
    written.push_back(fmt::format("[{}, {}]", toml_string(one), toml_string(other)));
  }
  section.resolve("pairs", fmt::format("[{}]", fmt::join(written, ", ")));
}

TalkingPairs likely_pairs(const Scenario& scenario) {
  constexpr size_t kFewEndpoints = 64;
  TalkingPairs pairs = pairs_named_by_apps(scenario);
  if (!pairs.empty() || scenario.endpoints.size() > kFewEndpoints) return pairs;
  for (uint32_t one = 0; one < scenario.endpoints.size(); ++one) {
    for (uint32_t other = 0; other < one; ++other) pairs.emplace_back(other, one);
  }
  return pairs;
}

}  // namespace skein

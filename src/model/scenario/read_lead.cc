#include "model/scenario/read_lead.hh"

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

#include "base/errors.hh"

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
  if (!section.has("lead") || !section.has("pairs")) return;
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

void read_lead(Section& section, Background& background) {
  if (!section.has("lead")) return;
  background.lead = section.time("lead", kDelays);
  if (background.has_lead() && background.lead < std::chrono::milliseconds{10})
    section.refuse("lead", "that is too short; write 0 s for none, or from 10 ms to 10 s");
  background.hot = section.quantity("hot", kShares, "80 %");
}

std::optional<std::string_view> why_no_lead(const Scenario& scenario) {
  const auto backs_off = [](const Traffic& traffic) { return traffic.users && traffic.users->backs_off(); };
  if (std::ranges::any_of(scenario.traffic, backs_off))
    return "users that back off cannot run ahead and still yield to real flows";
  if (!scenario.cells.empty()) return "a cell's members take turns, so some cannot run ahead of the others";
  if (scenario.control.has_controller()) return "a controller would measure no real packet's load";
  if (scenario.control.records_loads)
    return "record.loads would miss what real packets take from the background";
  if (scenario.handover.by_apps) return "handover.by_apps would take a whole lead to act";
  if (scenario.background.sample < 1) return "it has not been checked with background.sample";
  return std::nullopt;
}

void check_lead(Reading& reading) {
  if (!reading.scenario.background.has_lead()) return;
  if (const std::optional<std::string_view> why = why_no_lead(reading.scenario)) {
    throw InputError(fmt::format("{}: background.lead: {}; run without one of the two",
                                 reading.top.origin("background"), *why));
  }
}

}  // namespace skein

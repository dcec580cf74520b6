#include "results/report/scenario_events.hh"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <sstream>

#include "base/errors.hh"
#include "base/toml_keys.hh"
#include "model/scenario/units.hh"
#include "model/topology/event_epochs.hh"
#include "results/report/result_scenario.hh"

namespace skein {
namespace {

RunTime time_in(const toml::table& event, std::string_view key, RunTime otherwise) {
  const std::optional<Quantity> time = parse_quantity(event[key].value_or(std::string_view{}));
  return time ? run_time(std::llround(time->value)) : otherwise;
}

// On one line, and short: a lost host's change names hundreds of satellites.
std::string shown(const toml::node& value) {
  constexpr size_t kMostItems = 4;
  if (const auto* text = value.as_string()) return text->get();
  if (const auto* real = value.as_floating_point()) return fmt::to_string(real->get());
  std::vector<std::string> items;
  if (const auto* table = value.as_table()) {
    for (const auto& [key, item] : *table) items.push_back(fmt::format("{} = {}", key.str(), shown(item)));
    return fmt::format("{{{}}}", fmt::join(items, ", "));
  }
  if (const auto* array = value.as_array()) {
    const size_t listed = array->size() > kMostItems ? kMostItems - 1 : array->size();
    for (size_t at = 0; at < listed; ++at) items.push_back(shown((*array)[at]));
    return fmt::format("[{}{}]", fmt::join(items, ", "),
                       listed < array->size() ? fmt::format(" and {} more", array->size() - listed) : "");
  }
  return (std::ostringstream() << toml::node_view(value)).str();
}

DescribedEvent describe(const toml::table& event, Nanos epoch) {
  std::vector<std::string> settings;
  for (const auto& [key, value] : event) {
    if (key == "at" || key == "until" || key == "known" || key == "for" || key == "settled") continue;
    const bool is_subject = key == "node" || key == "link" || key == "cell" || key == "group" ||
                            key == "region" || key == "satellites";
    settings.insert(is_subject ? settings.begin() : settings.end(),
                    fmt::format("{} = {}", key.str(), shown(value)));
  }
  if (event.contains("satellites")) settings.insert(settings.begin() + 1, "down = true");
  const RunTime at = time_in(event, "at", time_in(event, "known", RunTime{}));
  const RunTime until = event.contains("for")
                            ? at + time_in(event, "for", {}).time_since_epoch()
                            : time_in(event, "until", time_in(event, "no_births_until", kNever));
  const auto start_of = [&](uint64_t number) { return RunTime{static_cast<int64_t>(number) * epoch}; };
  return {start_of(first_epoch_from(at, epoch)),
          until == kNever ? kNever : start_of(end_epoch_of(at, until, epoch)),
          fmt::to_string(fmt::join(settings, ", "))};
}

// Loading the scenario would read its files and place a million terminals.
toml::table settings_of_result(const std::filesystem::path& folder) {
  const std::filesystem::path path = folder / "scenario.toml";
  if (!std::filesystem::exists(path)) return {};
  const std::string text = scenario_text_of_result(folder);
  refuse_overlong_keys(text, path.string());
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw InputError(fmt::format("{} is damaged ({}); fetch the result again", path.string(), error.what()));
  }
}

Nanos epoch_in(const toml::table& scenario) {
  const toml::table* const time = scenario["time"].as_table();
  return std::max(Nanos{1}, time == nullptr ? Nanos{0} : time_in(*time, "epoch", {}).time_since_epoch());
}

}  // namespace

Nanos epoch_of_result(const std::filesystem::path& folder) { return epoch_in(settings_of_result(folder)); }

std::vector<DescribedEvent> events_of_result(const std::filesystem::path& folder) {
  std::vector<DescribedEvent> events;
  std::map<std::string, std::multimap<RunTime, size_t>> steered;  // Each endpoint's requests with no end.
  const toml::table scenario = settings_of_result(folder);
  // From format 6 a result has the times that held.
  const Nanos epoch = scenario["format"].value_or(1) < 6 ? epoch_in(scenario) : Nanos{1};
  for (const toml::array* list : {scenario["events"].as_array(), scenario["changes"].as_array()}) {
    if (list == nullptr) continue;
    for (const toml::node& entry : *list) {
      const toml::table* const event = entry.as_table();
      if (event == nullptr) continue;
      events.push_back(describe(*event, epoch));
      if (event->contains("handover_to") && events.back().until == kNever)
        steered[(*event)["node"].value_or(std::string{})].emplace(events.back().at, events.size() - 1);
    }
  }
  for (const auto& [endpoint, requests] : steered) {
    for (auto request = requests.begin(); std::next(request) != requests.end(); ++request)
      events[request->second].until = std::next(request)->first;
  }
  std::ranges::stable_sort(events, {}, &DescribedEvent::at);
  return events;
}

}  // namespace skein

#include "model/scenario/read_lead.hh"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.hh"

namespace skein {

void read_lead(Section& section, Background& background) {
  if (!section.has("lead")) return;
  background.lead = section.time("lead", kDelays);
  if (background.has_lead() && background.lead < std::chrono::milliseconds{10})
    section.refuse("lead", "that is too short; write 0 s for none, or from 10 ms to 10 s");
}

std::optional<std::string_view> why_no_lead(const Scenario& scenario) {
  const auto backs_off = [](const Traffic& traffic) { return traffic.users && traffic.users->backs_off(); };
  if (std::ranges::any_of(scenario.traffic, backs_off))
    return "users that back off cannot run ahead and still yield to real flows";
  if (std::ranges::any_of(scenario.cells, [](const Cell& cell) { return !cell.endpoints.empty(); }))
    return "a cell's members take turns, so none can run ahead of an endpoint among them";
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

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
  background.hot = section.quantity("hot", kShares, "80 %");
}

void check_lead(Reading& reading) {
  const Scenario& scenario = reading.scenario;
  if (!scenario.background.has_lead()) return;
  const auto refuse_if = [&](bool is_used, std::string_view why) {
    if (is_used)
      throw InputError(fmt::format("{}: background.lead: {}; run without one of the two",
                                   reading.top.origin("background"), why));
  };
  const auto backs_off = [](const Traffic& traffic) { return traffic.users && traffic.users->backs_off(); };
  refuse_if(std::ranges::any_of(scenario.traffic, backs_off),
            "users that back off cannot run ahead and still yield to real flows");
  refuse_if(!scenario.cells.empty(), "a cell's members take turns, so some cannot run ahead of the others");
  refuse_if(scenario.control.has_controller(), "a controller would measure no real packet's load");
  refuse_if(scenario.control.records_loads, "record.loads would have no real packet's load");
  refuse_if(scenario.record_buckets, "record.buckets would lack the background at cold buckets");
  refuse_if(scenario.handover.by_apps, "handover.by_apps would take a whole lead to act");
  refuse_if(scenario.background.sample < 1, "it has not been checked with background.sample");
}

}  // namespace skein

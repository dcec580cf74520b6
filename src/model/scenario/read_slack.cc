#include "model/scenario/read_slack.hh"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.hh"
#include "model/scenario/changes.hh"
#include "model/scenario/limits.hh"

namespace skein {
namespace {

void read_cuts(Reading& reading, Section& background) {
  const size_t satellites = reading.routers - reading.scenario.gateways.size();
  std::vector<TimedCut>& cuts = reading.scenario.background.cuts;
  for (Section* const section : background.tables("cuts", {"at", "hosts"}, kMaxChanges)) {
    const RunTime at{section->time("at", kRunTimes)};
    if (cuts.empty() ? at != RunTime{} : at < cuts.back().at)
      section->refuse("at", "the first cut is at 0 s, and the others follow in order");
    std::optional<std::vector<HostId>> host_of = parse_runs(section->text("hosts"), satellites);
    if (!host_of) {
      section->refuse("hosts",
                      fmt::format("this is no cut of these {} satellites, as \"0*{} 1*{}\" would be; "
                                  "remove background.cuts to have the sky cut afresh",
                                  satellites, satellites / 2, satellites - satellites / 2));
    }
    cuts.push_back({at, std::move(*host_of)});
  }
}

}  // namespace

void read_slack(Reading& reading, Section& section) {
  if (!section.has("slack")) return;
  Background& background = reading.scenario.background;
  background.slack = section.time("slack", {Dimension::kTime, "0 s", "100 ms"});
  if (background.has_slack() && background.slack < std::chrono::milliseconds{1})
    section.refuse("slack", "that is too short; write 0 s for none, or from 1 ms to 100 ms");
  // Without slack no answer depends on them.
  background.has_slack() ? read_cuts(reading, section) : section.resolve("cuts", "");
}

void check_slack(Reading& reading) {
  Scenario& scenario = reading.scenario;
  if (!scenario.background.has_slack()) return;
  const auto refuse_if = [&](bool is_used, std::string_view why) {
    if (is_used) reading.top.refuse("background", fmt::format("slack {}; run without one of the two", why));
  };
  const auto backs_off = [](const Traffic& traffic) { return traffic.users && traffic.users->backs_off(); };
  refuse_if(std::ranges::any_of(scenario.traffic, backs_off),
            "would lengthen the round trips of users that back off");
  refuse_if(!scenario.cells.empty(), "cannot park the packets of [[cells]]");
  refuse_if(scenario.control.has_controller(), "would make a controller see its own changes late");
  // The cuts name every host to the end.
  if (!scenario.background.cuts.empty()) scenario.stop_on_host_loss = true;
}

void check_slack_with_real_packets(const Background& background) {
  if (!background.has_slack() || background.has_lead()) return;
  throw InputError(
      "background.slack parks only synthetic packets, and real ones would keep the hosts in step; add "
      "background.lead, or run with --offline and no --packets");
}

}  // namespace skein

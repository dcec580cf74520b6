#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "model/scenario/limits.hh"
#include "model/scenario/link_settings.hh"
#include "model/scenario/read_matrix.hh"
#include "model/scenario/read_on_board.hh"
#include "model/scenario/read_users.hh"
#include "model/scenario/reading.hh"

namespace skein {
namespace {

std::vector<uint32_t> read_side(const Reading& reading, Section& section, std::string_view key,
                                Traffic& traffic) {
  const std::vector<std::string> names = section.texts(key);
  if (read_pops_as_side(reading, section, key, names, traffic)) return {};
  if (names == std::vector<std::string>{"gateway"}) {
    if (reading.scenario.gateways.empty()) section.refuse(key, kNoGateways);
    return {};
  }
  std::vector<uint32_t> groups;
  for (const std::string& name : names) {
    if (name == "gateway")
      section.refuse(key, "gateway cannot be mixed with groups; give it an entry of its own");
    groups.push_back(reading.groups.require(name, section, key));
  }
  if (std::set(groups.begin(), groups.end()).size() < groups.size())
    section.refuse(key, "name each group once");
  return groups;
}

size_t terminals_in(const Scenario& scenario, const std::vector<uint32_t>& groups) {
  size_t count = 0;
  for (const uint32_t group : groups) count += scenario.terminal_groups[group].count;
  return count;
}

size_t senders_or_clients(const Scenario& scenario, const Traffic& traffic) {
  if (!traffic.satellites.empty()) return traffic.satellites.size();
  return terminals_in(scenario, traffic.from.empty() ? traffic.to : traffic.from);
}

uint32_t read_size(Section& section, std::string_view fallback) {
  return static_cast<uint32_t>(
      std::lround(section.quantity("size", {Dimension::kSize, "20 B", "65535 B"}, fallback)));
}

std::vector<SizeShare> read_sizes(Section& section) {
  if (!section.has("sizes")) return {{read_size(section, "1200 B"), 1}};
  section.forbid({"size"}, "sizes is given too; keep one of the two");
  std::vector<SizeShare> sizes;
  double total = 0;
  for (Section* entry : section.tables("sizes", {"size", "share"}, kMaxPacketSizes)) {
    sizes.push_back(
        {read_size(*entry, {}), entry->quantity("share", {Dimension::kFraction, "0 %", "1e20 %"})});
    total += sizes.back().share;
  }
  if (total == 0)
    section.refuse("sizes", R"(no size has a share; add one like { size = "64 B", share = 7 })");
  for (SizeShare& size : sizes) size.share /= total;
  return sizes;
}

void read_timing(Section& section, Traffic& traffic) {
  if (section.has("on") || section.has("off")) {
    traffic.on = section.time("on", {Dimension::kTime, "1 ms", "24 h"});
    traffic.off = section.time("off", kRunTimes);
    if (traffic.off > Nanos{0} && traffic.off < std::chrono::milliseconds{1}) {
      section.refuse("off", "this is too short; write 1 ms or more, or 0 for always on");
    }
  }
  traffic.start = RunTime{section.time("start", kRunTimes, "0 s")};
  if (section.has("stop")) traffic.stop = RunTime{section.time("stop", kRunTimes)};
  if (traffic.stop <= traffic.start) section.refuse("stop", "this is not after start; make it later");
}

void read_traffic_class(Section& section, Traffic& traffic) {
  if (section.has("dscp")) traffic.dscp = static_cast<uint8_t>(section.integer("dscp", 0, 63));
  if (section.has_text("ecn")) {
    traffic.ecn = static_cast<uint8_t>(section.choice("ecn", {"none", "ect1", "ect0"}));
  } else if (section.has("ecn") && section.flag("ecn", false)) {
    traffic.ecn = 2;
  }
}

void read_load_of_cell(const Reading& reading, Section& section, Traffic& traffic) {
  section.forbid({"from", "to", "rate"}, "cell and busy give this already; keep one or the other");
  const Cell& cell = reading.scenario.cells[read_named_cell(reading, section)];
  if (cell.groups.empty()) section.refuse("cell", "it has no synthetic terminals; give it neighbours");
  if (reading.scenario.gateways.empty()) section.refuse("cell", kNoGateways);
  const Direction direction =
      section.choice("direction", {"down", "up"}) == 0 ? Direction::kDown : Direction::kUp;
  (direction == Direction::kUp ? traffic.from : traffic.to) = cell.groups;
  if (traffic.users) return;
  traffic.rate_bps =
      section.quantity("busy", {Dimension::kFraction, "0 %", "1000 %"}) * cell.rate(direction).mean_bps();
}

void read_sides_on_ground(const Reading& reading, Section& section, Traffic& traffic) {
  traffic.from = read_side(reading, section, "from", traffic);
  traffic.to = read_side(reading, section, "to", traffic);
  if (traffic.from.empty() && traffic.to.empty())
    section.refuse("to", "both sides are gateway; make one a group");
  if (terminals_in(reading.scenario, traffic.to) == 1 &&
      std::find(traffic.from.begin(), traffic.from.end(), traffic.to.front()) != traffic.from.end()) {
    section.refuse("to",
                   "its one terminal would have to send to itself; add terminals, or send to another group");
  }
}

void read_load_between_sides(Reading& reading, Section& section, SatellitePatterns& satellites,
                             Traffic& traffic) {
  section.forbid({"direction", "busy"}, "this is for a cell's traffic; add cell, or remove it");
  if (!read_sides_from_satellites(reading, section, satellites, traffic))
    read_sides_on_ground(reading, section, traffic);
  if (traffic.users) return;
  traffic.rate_bps = read_rate(section, "rate", {Dimension::kRate, "0 bit/s", "100 Tbit/s"}, reading.scale);
}

Traffic read_entry(Reading& reading, Section& section, SatellitePatterns& satellites) {
  Traffic traffic;
  if (section.has("matrix")) {
    section.forbid({"from", "to", "rate", "zipf", "cell", "direction", "busy", "along"},
                   "the matrix says who sends how much; remove this. rate_scale multiplies its rates");
    section.forbid({"model"},
                   "a matrix's demands do not back off; remove this, or give users an entry of their own");
  } else {
    section.forbid({"rate_scale"}, "this is for a matrix; change rate instead");
  }
  read_model(section, traffic);
  if (section.has("along") || section.has("cell")) {
    (section.has("along") ? read_pair : read_load_of_cell)(reading, section, traffic);
  } else if (!section.has("matrix")) {
    read_load_between_sides(reading, section, satellites, traffic);
  }
  if (!traffic.users || !traffic.users->backs_off()) traffic.sizes = read_sizes(section);
  if (traffic.users) {
    read_users(reading, section, senders_or_clients(reading.scenario, traffic), traffic);
  } else if (!section.has("matrix")) {
    traffic.zipf = section.number("zipf", 0, 10, 0);
  }
  read_timing(section, traffic);
  read_traffic_class(section, traffic);
  return traffic;
}

size_t flows_of(const Scenario& scenario, const Traffic& traffic) {
  if (!traffic.matrix)
    return traffic.users ? 2 * size_t{traffic.users->flows} : senders_or_clients(scenario, traffic);
  size_t flows = 0;
  for (const uint32_t row : traffic.rows)
    flows += flows_of(scenario, *traffic.matrix, traffic.matrix->rows[row]);
  return flows;
}

}  // namespace

void read_traffic(Reading& reading) {
  Words keys{"from", "to",   "rate",      "size", "sizes", "zipf", "on",     "off",       "start",
             "stop", "cell", "direction", "busy", "dscp",  "ecn",  "matrix", "rate_scale"};
  std::ranges::copy(user_keys(), std::back_inserter(keys));
  size_t flows = 0;
  SatellitePatterns satellites{reading.scenario};
  MatrixReader matrices{reading};
  Scenario& scenario = reading.scenario;
  const std::vector<Section*> sections = reading.top.tables("traffic", keys, kMaxTrafficEntries);
  scenario.traffic.resize(sections.size());
  for (uint32_t entry = 0; entry < sections.size(); ++entry) {
    Section* const section = sections[entry];
    Traffic listed = read_entry(reading, *section, satellites);
    listed.listed_as = entry;
    listed.first_demand = scenario.demands;
    std::vector<Traffic> spans =
        section->has("matrix") ? matrices.read(*section, listed) : std::vector{listed};
    scenario.demands += spans[0].matrix ? static_cast<uint32_t>(spans[0].matrix->rows.size())
                        : listed.users  ? 0
                                        : 1;
    for (const Traffic& span : spans) flows += flows_of(scenario, span);
    scenario.traffic[entry] = std::move(spans[0]);
    std::move(spans.begin() + 1, spans.end(), std::back_inserter(scenario.traffic));
    if (scenario.demands > kMaxDemands)
      section->refuse("matrix", fmt::format("this makes over {} demands; use fewer", kMaxDemands));
    if (scenario.traffic.size() > kMaxTrafficEntries) {
      section->refuse(
          "matrix",
          fmt::format(
              "each different start and stop counts as an entry, and there may be {}; round the times",
              kMaxTrafficEntries));
    }
    if (flows <= kMaxFlows) continue;
    section->refuse(section->has("matrix") ? "matrix" : "from",
                    fmt::format("this makes {} flows, past the limit of {}; use fewer terminals or entries",
                                flows, kMaxFlows));
  }
}

}  // namespace skein

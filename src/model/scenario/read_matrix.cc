#include "model/scenario/read_matrix.hh"

#include <fmt/format.h>

#include <set>
#include <utility>

#include "base/text.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/link_settings.hh"
#include "model/scenario/peak_load.hh"
#include "model/scenario/presets.hh"
#include "model/scenario/suggest.hh"

namespace skein {
namespace {

using EndKind = DemandMatrix::End::Kind;

uint32_t terminals_at(const Scenario& scenario, const DemandMatrix::End& end) {
  return end.is_group() ? scenario.terminal_groups[end.number].count : 0;
}

std::vector<uint32_t> groups_at(const Traffic& span, uint32_t DemandMatrix::Row::*side) {
  std::set<uint32_t> groups;
  for (const uint32_t row : span.rows) {
    if (const DemandMatrix::End& end = span.matrix->ends[span.matrix->rows[row].*side]; end.is_group())
      groups.insert(end.number);
  }
  return {groups.begin(), groups.end()};
}

std::vector<Traffic> split_by_time(const Traffic& common) {
  std::map<std::pair<RunTime, RunTime>, std::vector<uint32_t>> rows_in_span;
  const std::vector<DemandMatrix::Row>& rows = common.matrix->rows;
  for (uint32_t row = 0; row < rows.size(); ++row) {
    if (rows[row].sends()) rows_in_span[{rows[row].start, rows[row].stop}].push_back(row);
  }
  if (rows_in_span.empty()) return {common};
  std::vector<Traffic> spans;
  for (auto& [times, its_rows] : rows_in_span) {
    Traffic& span = spans.emplace_back(common);
    std::tie(span.start, span.stop) = times;
    span.rows = std::move(its_rows);
    for (const uint32_t row : span.rows) span.rate_bps += rows[row].rate_bps;
    span.from = groups_at(span, &DemandMatrix::Row::from);
    span.to = groups_at(span, &DemandMatrix::Row::to);
    if (spans.size() > kMaxTrafficEntries) break;  // The caller refuses so many.
  }
  return spans;
}

}  // namespace

uint32_t flows_of(const Scenario& scenario, const DemandMatrix& matrix, const DemandMatrix::Row& row) {
  return std::max(
      {1U, terminals_at(scenario, matrix.ends[row.from]), terminals_at(scenario, matrix.ends[row.to])});
}

std::vector<Traffic> MatrixReader::read(Section& section, const Traffic& common) {
  if (!std::exchange(has_names_, true)) list_names();
  const double scale = read_rate_scale(section, reading_.scale);
  DemandMatrix matrix = reading_.read_file(section, "matrix", [this](InputFile& file) {
    return parse_matrix(file, std::bind_front(&MatrixReader::find_end, this));
  });
  for (DemandMatrix::Row& row : matrix.rows)
    row = {row.from, row.to, row.rate_bps * scale, std::max(row.start, common.start),
           std::min(row.stop, common.stop)};
  Traffic whole = common;
  whole.matrix = std::make_shared<const DemandMatrix>(std::move(matrix));
  std::vector<Traffic> spans = split_by_time(whole);
  warn_of_full_cities(spans);
  return spans;
}

void MatrixReader::list_names() {
  const Scenario& scenario = reading_.scenario;
  const auto add = [&](std::string_view kind, const std::string& name, std::optional<DemandMatrix::End> end) {
    named_.emplace(caseless(name), Named{fmt::format("the {} {}", kind, excerpt(name)), std::move(end)});
  };
  const auto add_ends = [&](std::string_view kind, const auto& all, EndKind end_kind) {
    for (uint32_t number = 0; number < all.size(); ++number)
      add(kind, all[number].name, DemandMatrix::End{all[number].name, end_kind, number});
  };
  add_ends("group", scenario.terminal_groups, EndKind::kGroup);
  add_ends("gateway", scenario.gateways, EndKind::kGateway);
  if (!scenario.gateways.empty())
    add("word for the nearest", "gateway", DemandMatrix::End{"gateway", EndKind::kNearestGateway});
  std::set<std::string> endpoints;
  for (const Endpoint& endpoint : scenario.endpoints) {
    endpoints.insert({endpoint.name, endpoint.own_name()});
    if (endpoint.index) endpoints.insert(endpoint.name.substr(0, endpoint.name.rfind('-')));
  }
  for (const Fleet& fleet : scenario.fleets) endpoints.insert(fleet.name);
  for (const std::string& name : endpoints) add("endpoint", name, {});
  for (const auto& pop : scenario.pops) {
    // A PoP is often named after the gateway beside it.
    if (!named_.contains(caseless(pop.name))) add("PoP", pop.name, {});
  }
}

// A name that the scenario gives to anything, in any letter case, is no city's.
FoundEnd MatrixReader::find_end(std::string_view name) {
  const auto [first, last] = named_.equal_range(caseless(name));
  const std::optional<LatLon> place = place_of_city(name);
  if (first == last && !place) refuse_unknown(name);
  if (std::distance(first, last) > 1) {
    throw InputError(fmt::format("{} could be {} or {}; rename one", excerpt(name), first->second.words,
                                 std::next(first)->second.words));
  }
  if (first != last && !first->second.end) {
    throw InputError(fmt::format("{} is {}, and a demand's ends are groups, gateways or cities{}",
                                 excerpt(name), first->second.words,
                                 place ? "; for the city, add a comma and its country" : ""));
  }
  DemandMatrix::End end = first == last ? DemandMatrix::End{.number = group_for_city(name, place.value())}
                                        : first->second.end.value();
  end.name = name;
  return {end, terminals_at(reading_.scenario, end)};
}

uint32_t MatrixReader::group_for_city(std::string_view name, LatLon place) {
  std::vector<TerminalGroup>& groups = reading_.scenario.terminal_groups;
  const auto [city, is_new] =
      cities_.try_emplace({place.lat_deg, place.lon_deg}, static_cast<uint32_t>(groups.size()));
  if (!is_new) return city->second;
  size_t terminals = 1;
  for (const TerminalGroup& group : groups) terminals += group.count;
  if (groups.size() == kMaxTerminalGroups || terminals > kMaxTerminals) {
    throw InputError(fmt::format(
        "each city counts as a group, and this passes the limit of {} groups or {} terminals; use fewer",
        kMaxTerminalGroups, kMaxTerminals));
  }
  if (reading_.shells.find(name))
    throw InputError(fmt::format("{} is a shell too; rename that", excerpt(name)));
  reading_.groups.add(std::string{name}, "a matrix");
  const toml::table no_keys;
  Section inherited{no_keys, "", {}};
  groups.push_back({.name = std::string{name},
                    .count = 1,
                    .places = {{place}},
                    .settings = read_group_settings(inherited, reading_.terminal)});
  return city->second;
}

void MatrixReader::refuse_unknown(std::string_view name) const {
  if (const std::optional<std::string> problem = name_problem(name, NameUse::kLabel))
    throw InputError(*problem);
  if (name == "gateway") throw InputError(std::string{kNoGateways});
  std::vector<std::string_view> names;
  for (const auto& [spelling, named] : named_) {
    if (named.end) names.emplace_back(named.end->name);
  }
  names.insert(names.end(), city_names().begin(), city_names().end());
  throw InputError(
      fmt::format("no group, gateway or city is named {}; add it to [[terminals]] or [[gateways]], or {}",
                  excerpt(name), suggest(name, names)));
}

// A city's link is a household's unless the scenario says otherwise, and would then be all that is studied.
void MatrixReader::warn_of_full_cities(std::span<const Traffic> spans) {
  const std::vector<TerminalGroup>& groups = reading_.scenario.terminal_groups;
  for (const Direction direction : {Direction::kUp, Direction::kDown}) {
    std::map<uint32_t, PeakLoad> loads;
    for (const Traffic& span : spans) {
      for (const uint32_t number : span.rows) {
        const DemandMatrix::Row& row = span.matrix->rows[number];
        const DemandMatrix::End& end = span.matrix->ends[direction == Direction::kUp ? row.from : row.to];
        if (end.is_group()) loads[end.number].add(span, row.rate_bps);
      }
    }
    std::vector<std::string> full;
    double most_bps = 0;
    for (const auto& [place, group] : cities_) {
      const double bps = loads[group].peak();
      most_bps = std::max(most_bps, bps);
      if (bps > groups[group].settings.top_rate_bps(direction)) full.push_back(groups[group].name);
    }
    if (full.empty()) continue;
    const std::string_view way = direction == Direction::kUp ? "up" : "down";
    reading_.warn(
        fmt::format("traffic.{3}: a city is one terminal, and the {0}link of {1} cannot carry its demands of "
                    "up to {2:.4g} Mbit/s; raise terminal.{0}_rate",
                    way, first_few(full, 3), most_bps / 1e6, spans.front().listed_as));
  }
}

}  // namespace skein

#include "model/scenario/migration.hh"

#include <fmt/format.h>

#include "model/scenario/reading.hh"

namespace skein {
namespace {

// What a format brought.
struct FormatStep {
  int format = 0;
  std::vector<Flaw> flaws;
  std::vector<std::pair<Rule, std::string>> rules;
  Words headings;
};

std::string as_in_format(int own) {
  return fmt::format(", as in every scenario of format {}; set format = {} to change that", own,
                     kScenarioFormat);
}

// The warnings are for a scenario of the format `own`.
std::vector<FormatStep> format_steps(int own) {
  const std::string kept = as_in_format(own);
  const auto told = [&](std::string_view habit, std::string_view gain) {
    return fmt::format("format {} {}; set format = {} to {}", own, habit, kScenarioFormat, gain);
  };
  using enum Flaw;
  using enum Rule;
  return {
      {2,
       {kAmbiguousNumber, kCoordinateUnit, kWrongGrid},
       {{kComments, "rows that start with # still count ({})" + kept},
        {kPlaceEntries, ""},
        {kUnnamedGateways, ""},
        {kSharedNumbers, ""},
        {kTagsInFilter, "brackets in filter.name match any one of their letters" + kept},
        {kDeclaredGrid, "{}" + kept}},
       {"lat_degree",
        "lat_degrees",
        "latitude_degree",
        "latitude_degrees",
        "lat_dd",
        "long_deg",
        "lng_deg",
        "lon_degree",
        "lon_degrees",
        "longitude_degree",
        "longitude_degrees",
        "lon_dd",
        "station_name",
        "site_name",
        "gateway_name",
        "gs_name",
        "station",
        "site",
        "gateway",
        "location",
        "label",
        "title",
        "city",
        "town",
        "place",
        "id",
        "gid",
        "station_id",
        "gs_id",
        "population",
        "pop"}},
      {3,
       {kSpreadsheetError, kLastRowIsTotal, kUnclearPoint, kLateStart, kNotMilliseconds, kImpossibleSpeed},
       {{kUnitsAsWritten, "the heading {} loses its letter case and its signs" + kept},
        {kInnerPlaces, ""},
        {kEmptyFirstCells, "line {} also fills the empty cells above it" + kept},
        {kXmlTracks, ""}},
       {"date", "datetime", "time_utc", "timestamp_utc", "datetime_utc", "utc", "rtt", "round_trip", "ping",
        "position", "ele", "geoaltitude", "baroaltitude", "callsign", "lastposupdate", "time_position"}},
      {4,
       {kPointBetweenSemicolons, kTotalAmongRows, kShortRow, kUnclearCoordinates, kNullPlace, kRepeatedList,
        kInnerWeight, kClockLeap, kSeveralSubjects, kOutOfStep, kLongHole, kStrayFix, kLooksLikeFeet},
       {{kFilledColumns, "the empty column {}" + kept},
        {kWholeXmlText,
         "text after CDATA or a comment, and ExtendedData in a namespace, are not read" + kept},
        {kHemispheres, "the hemispheres under {} are not read" + kept},
        {kPlaceholders, "places at 0, 0 that have no name still count" + kept},
        {kBothWaysColumn, "empty cells hide the column beside them that gives both ways" + kept},
        {kUnansweredPings, "{} are taken as measured" + kept},
        {kXmlTrackModes,
         "its modes and fixes are not read, and a point may take a time that is not its own" + kept},
        {kFirstAltitude, "{} are at 0 m" + kept},
        {kPressureAltitude, ""},
        {kStaleFixes, "rows that repeat an earlier fix still count" + kept},
        {kDatesInStep, "{}, but each counts from its own first row" + kept},
        {kChangesWait, "would with format = 4 wait"}}},
      {5, {kPointBetweenTabs, kBesideFeet}, {{kOutagesOfHandovers, ""}}},
      {6,
       {kReservedName},
       {{kTimesAsWritten,
         told("rounds events and slots to epochs of {}, which changes some lengths", "keep them")},
        {kRoutesToDownEndpoints, told("drops packets for an endpoint that is down wherever they are, which "
                                      "lengthens its outage by a path's delay",
                                      "lose them at its link")},
        {kStatedOutages, ""}}},
      {7,
       {},
       {{kGroupsTimedAgain,
         fmt::format("changes: one to a group or a region waits for its terminals' whole queues, as in every "
                     "scenario of format {}; set format = {} for it to hold sooner",
                     own, kScenarioFormat)}}},
      {8,
       {kIdleSetting, kMissingStep, kRoutesOfAnotherTime, kTimeForSatellite, kBlackForNoData, kRoundedRow,
        kLongHoleWithoutDates}},
      {9,
       {kShiftedRow, kShortHole, kUndoneSetting},
       {{kPaceOfLossyLogs, "so many rows are missing that they make no holes" + kept},
        {kRowsByThemselves,
         "a cell for both ways does not change a direction that has had its own (line {})" + kept},
        {kOwnUntilMeasured, "the link does not keep its own setting until the value on line {}" + kept},
        {kHolesOfPings, "missing round trips beside other values make no outage" + kept}},
       {"icmp_seq"}},
      {10,
       {kShiftedNumber},
       {{kHolesOfOneWay, "rows that are missing while one direction is down make no hole" + kept},
        {kPaceOfMergedLogs, "the steps between the rows of different loggers make holes" + kept},
        {kPingsAsDue, "rows in which the link is down shorten the holes of its round trips" + kept},
        {kWholeGroundDelay, ""},
        {kLongWaitsKeepRoom, ""},
        {kQueueOfLastRow, "the run outlasts a trace, so the size of its queue depends on duration" + kept}}},
      {11,
       {kSprayedUsers, kEarlyEnd},
       {{kBegunIsSent, ""},
        {kLossTakesTerminalsQueues, ""},
        {kLogsAsStated, "its holes are guessed from its pace, and its times are those of sending" + kept}},
       {"seq", "seqno"}},
      {12,
       {},
       {{kLikelyPairs, ""},
        {kProbes,
         "its pings are read as one unbroken run without its totals, and a hole loses both ways at once" +
             kept}}},
  };
}

}  // namespace

// Version 0.1.0 wrote no `format` in the scenarios that it stored, but it wrote out every default. These
// are keys of that version: a newer one must never join them.
int implied_format(const toml::table& table) {
  for (const char* const path :
       {"name", "seed", "duration", "on_host_loss", "time.start", "time.offset", "time.dilation",
        "time.epoch", "earth.model", "satellite.burst", "isl.burst", "gateway.relay", "handover.in_flight",
        "notices.false_alarm", "record.hops", "record.pcap"}) {
    if (!table.at_path(path)) return kScenarioFormat;
  }
  return 1;
}

Waivers waivers_of(int format) {
  Waivers waivers;
  for (const FormatStep& step : format_steps(format)) {
    if (step.format <= format) continue;
    waivers.flaws.insert(step.flaws.begin(), step.flaws.end());
    waivers.rules.insert(step.rules.begin(), step.rules.end());
    waivers.headings.insert(step.headings.begin(), step.headings.end());
  }
  return waivers;
}

void migrate_defaults(toml::table& table, int format) {
  if (format >= 6) return;
  // What is no table is refused by its reader.
  const auto give_queue = [](toml::node& section, const char* time) {
    if (toml::table* const keys = section.as_table()) keys->insert("queue", time);
  };
  const auto section = [&](const char* key) -> toml::node& {
    return table.emplace<toml::table>(key).first->second;
  };
  for (const char* const key : {"satellite", "isl", "gateway"}) give_queue(section(key), "20 ms");
  give_queue(section("terminal"), "50 ms");
  if (toml::array* const cells = table["cells"].as_array()) {
    for (toml::node& cell : *cells) give_queue(cell, "50 ms");
  }
}

void migrate_endpoints(Reading& reading) {
  if (reading.scenario.format >= 7) return;
  bool is_used = false;
  for (Endpoint& endpoint : reading.scenario.endpoints) {
    Management &up = endpoint.settings.up.management, &down = endpoint.settings.down.management;
    up.spares_short_flows = down.spares_short_flows = up.discipline == Discipline::kFqCodel;
    is_used |= up.spares_short_flows;
  }
  if (!is_used) return;
  reading.warn("endpoints: fq_codel lets each flow keep two packets queued, however long they wait" +
               as_in_format(reading.scenario.format));
}

}  // namespace skein

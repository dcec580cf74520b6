#include "model/scenario/track_file.hh"

#include <fmt/format.h>

#include <cmath>
#include <map>
#include <set>
#include <utility>

#include "base/text.hh"
#include "model/scenario/coordinate_columns.hh"
#include "model/scenario/heading.hh"
#include "model/scenario/migration_readers.hh"
#include "model/scenario/reading.hh"
#include "model/scenario/timed_table.hh"
#include "model/scenario/xml_track.hh"

namespace skein {
namespace {

enum TrackColumn : uint8_t { kLat, kLon, kAltitude, kCallsign, kPressureAltitude, kFixTime };

const Subjects kVehicles{
    "tracks",
    {"mmsi", "imo", "icao24", "icao", "hex", "registration", "tail", "vin", "imei", "vessel", "ship"},
    {"id", "name", "callsign", "flight", "aircraft", "vehicle", "car", "bus", "train", "device", "tracker",
     "unit", "asset", "user", "trip", "terminal", "node", "object", "tag"}};

TimedTable open_track_table(InputFile& file) {
  refuse_other_format(file, "GPX, KML, or a table of time, lat and lon");
  const auto spare = [](Words names) {
    return TimedTable::Column{.names = std::move(names), .range = kTrackAltitudes, .is_spare = true};
  };
  std::vector<TimedTable::Column> columns{
      {{"lat", "latitude", "position"}, kLatitudes, true},
      {{"lon", "longitude", "lng", "long", "position"}, kTrackLongitudes, true},
      {{"altitude", "alt", "height", "elevation", "ele", "geoaltitude", "baroaltitude"}, kTrackAltitudes},
      spare({"callsign"}),
      spare(file.follows(Rule::kPressureAltitude) ? Words{"baroaltitude"} : Words{}),
      spare({"lastposupdate", "time_position"})};
  return {file, std::move(columns), kVehicles};
}

double track_degrees(TimedTable& table, std::string_view text, TrackColumn column) {
  const auto [number, sign] = split_degrees(text, column == kLat ? Axis::kLat : Axis::kLon);
  const double degrees = table.value_in(number, column).value();
  if (sign < 0 && (degrees < 0 || degrees > 180))
    table.fail(fmt::format("{} is not in that hemisphere; write degrees with a sign alone", excerpt(text)));
  return degrees * sign;
}

// While no receiver hears an aircraft, OpenSky repeats its last position, with the time of that fix.
class StaleFixes {
 public:
  bool leaves_out(InputFile& file, std::string_view fix_time) {
    if (fix_time.empty() || std::exchange(last_, std::string{fix_time}) != fix_time) return false;
    if (!are_left_out_.has_value()) are_left_out_ = file.applies(Rule::kStaleFixes);
    return *are_left_out_;
  }

 private:
  std::string last_;
  std::optional<bool> are_left_out_;
};

// The heading of an altitude that is not in metres, if there is one.
std::optional<std::string> altitude_in_other_unit(std::span<const ColumnSurvey> columns) {
  for (const ColumnSurvey& column : columns) {
    for (const std::string_view name : {"geoaltitude", "baroaltitude", "altitude", "alt"}) {
      const std::optional<Heading> read = read_heading(column.heading, name, kTrackAltitudes);
      if (read && read->unit && read->unit != parse_quantity("1 m")) return column.heading;
    }
  }
  return std::nullopt;
}

// Some tools keep OpenSky's headings but write feet, which transponders give in steps of 25.
class AssumedMetres {
 public:
  void note(std::string_view text) {
    const std::optional<double> metres = parse_number(text);
    if (!metres) return;
    highest_ = std::max(highest_, *metres);
    is_in_steps_ = is_in_steps_ && std::fmod(*metres, 25) == 0;
    if (std::fmod(*metres, 50) != 0 && odd_steps_.size() < kEnoughSteps) odd_steps_.insert(*metres);
  }

  void check(InputFile& file, std::string_view heading, std::span<const ColumnSurvey> columns) const {
    constexpr double kHighestFlightM = 20'000;
    const auto doubt = [&](std::string_view sign) {
      return fmt::format(R"-({0} {1}, so it may be in feet; write the heading as "{0} (ft)" or "{0} (m)")-",
                         heading, sign);
    };
    if (highest_ > kHighestFlightM) {
      file.reject(Flaw::kLooksLikeFeet, doubt(fmt::format("reaches {:g}", highest_)));
    } else if (is_in_steps_ && odd_steps_.size() == kEnoughSteps) {
      file.reject(Flaw::kLooksLikeFeet, doubt("goes in steps of 25"));
    } else if (const std::optional<std::string> other = altitude_in_other_unit(columns);
               other && highest_ > 0) {
      file.reject(Flaw::kBesideFeet, doubt(fmt::format("stands beside {}", excerpt(*other))));
    }
  }

 private:
  static constexpr size_t kEnoughSteps = 3;

  double highest_ = 0;
  bool is_in_steps_ = true;
  std::set<double> odd_steps_;
};

FileTrack parse_table_track(InputFile& file) {
  TimedTable table = open_track_table(file);
  // Flightradar24 writes "LAT,LON" in one cell, and feet. OpenSky writes metres. Neither says so.
  const bool is_one_cell = table.heading(kLat) == table.heading(kLon);
  if (is_one_cell && table.has(kCallsign)) table.assume_unit(kAltitude, "ft");
  std::map<TrackColumn, AssumedMetres> assumed;
  for (const TrackColumn column : {kAltitude, kPressureAltitude}) {
    const std::string key = heading_key(table.heading(column));
    if ((key == "geoaltitude" || key == "baroaltitude") && table.assume_unit(column, "m"))
      assumed.try_emplace(column);
  }
  table.count_as_used(table.heading(kCallsign));
  if (table.heading(kAltitude) == table.heading(kPressureAltitude))
    table.count_as_used(table.heading(kAltitude));
  // OpenSky has either altitude in rows that lack the other.
  const bool has_two_altitudes = heading_key(table.heading(kAltitude)).starts_with("geoaltitude");
  table.count_as_used(table.heading(kFixTime));
  if (!is_one_cell)
    check_for_minutes(file, table.survey(), table.place_of(kLat).value(), table.place_of(kLon).value());
  const Hemispheres hemispheres{file, table.survey()};
  for (std::string& heading : hemispheres.headings()) table.count_as_used(std::move(heading));

  TrackBuilder track{file, "line"};
  StaleFixes stale;
  for (bool has_third_number = false; table.next();) {
    std::string_view lon = table.text(kLon);
    const std::string_view lat = is_one_cell ? take_coordinate(lon, ",") : table.text(kLat);
    if ((lat.empty() && lon.empty()) || stale.leaves_out(file, table.text(kFixTime))) {
      track.skip(table.line());
      continue;
    }
    if (is_one_cell && lon.find(',') != std::string_view::npos && !std::exchange(has_third_number, true))
      file.reject(Flaw::kUnclearCoordinates,
                  fmt::format("line {} has over two numbers in its position; write LAT,LON", table.line()));
    const LatLon place =
        hemispheres.applied(table, {track_degrees(table, lat, kLat), track_degrees(table, lon, kLon)});
    const bool lacks_first = has_two_altitudes && table.text(kAltitude).empty();
    const TrackColumn altitude = lacks_first ? kPressureAltitude : kAltitude;
    if (assumed.contains(altitude)) assumed[altitude].note(table.text(altitude));
    track.add(table.line(), table.time(), place, table.value(altitude));
  }
  for (const auto& [column, metres] : assumed) metres.check(file, table.heading(column), table.survey());
  return track.finish(table.dates());
}

}  // namespace

FileTrack parse_track(InputFile& file) {
  const std::string_view text = trimmed(plain_text(file.bytes, file.name));
  if (!text.starts_with('<') || !file.follows(Rule::kXmlTracks)) return parse_table_track(file);
  const auto read_points = file.follows(Rule::kXmlTrackModes) ? xml_points : earlier_xml_points;
  return track_through(read_points(text, file), file);
}

}  // namespace skein

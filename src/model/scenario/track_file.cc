#include "model/scenario/track_file.hh"

#include <fmt/format.h>

#include <cmath>

#include "base/errors.hh"
#include "base/text.hh"
#include "base/xml_entries.hh"
#include "model/scenario/date_time.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/place_file.hh"
#include "model/scenario/reading.hh"
#include "model/scenario/timed_table.hh"

namespace skein {
namespace {

constexpr Range kTrackLongitudes{Dimension::kAngle, "-180 deg", "360 deg"};
constexpr Range kTrackAltitudes{Dimension::kLength, "-500 m", "100 km"};

// What is wrong with going from one row of a track to the next, if anything.
std::optional<std::string> doubtful_leg(const Waypoint& from, const Waypoint& to) {
  // In m/s. A made-up track may outrun any vehicle, so the first is well past a rocket's.
  constexpr double kTopSpeed = 20'000, kAirlinerSpeed = 400;
  constexpr double kGpsErrorM = 1000;
  const auto position = [](const Waypoint& point) {
    return site_at(EarthModel::kWgs84, point.place).position;
  };
  const Vec3 step = position(to) - position(from);
  const double metres = std::sqrt(dot(step, step)), seconds = to_seconds(to.time - from.time);
  const auto is_null = [](const Waypoint& point) {
    return point.place.lat_deg == 0 && point.place.lon_deg == 0;
  };
  const bool may_have_no_fix = is_null(from) || is_null(to);
  if (metres < kGpsErrorM + seconds * (may_have_no_fix ? kAirlinerSpeed : kTopSpeed)) return std::nullopt;
  return fmt::format("is {:.0f} km from the row before, in {:g} s; {}", metres / 1e3, seconds,
                     may_have_no_fix ? "remove the rows at 0, 0, where a GPS had no fix"
                                     : "remove the row that is wrong, or check the times' unit");
}

// Checks each point against the last. Messages call a point `noun`, and give its number.
class TrackBuilder {
 public:
  TrackBuilder(InputFile& file, std::string_view noun) : file_(file), noun_(noun) {}

  void add(size_t number, Nanos time, LatLon place, std::optional<double> altitude_m) {
    place.lon_deg = wrap_longitude(place.lon_deg);
    const Waypoint next{time, place, altitude_m.value_or(track_.empty() ? 0 : track_.back().altitude_m)};
    if (!track_.empty()) {
      const Waypoint& last = track_.back();
      if (time < last.time)
        fail(number, "is timed before the one above it; keep to one track, in order of time");
      if (const std::optional<std::string> doubt = doubtful_leg(last, next); doubt && !has_doubt_) {
        file_.reject(fmt::format("{} {} {}", noun_, number, *doubt), 3);
        has_doubt_ = true;
      }
      const auto up = [](LatLon where) { return site_at(EarthModel::kWgs84, where).up; };
      if (dot(up(place), up(last.place)) < 0)
        fail(number, "is over 10,000 km from the row before; add a row between them");
      if (time == last.time) return skip(number);
    }
    track_.push_back(next);
  }

  void skip(size_t number) { skipped_.push_back(fmt::to_string(number)); }

  std::vector<Waypoint> finish() {
    if (track_.empty()) throw InputError(fmt::format("{}: no {} has a place", file_.name, noun_));
    if (!skipped_.empty())
      file_.warn(fmt::format("{}s that have no place, or repeat a time, are left out ({})", noun_,
                             first_few(skipped_)));
    return std::move(track_);
  }

  [[noreturn]] void fail(size_t number, std::string_view problem) const {
    throw InputError(fmt::format("{}: {} {} {}", file_.name, noun_, number, problem));
  }

 private:
  InputFile& file_;
  std::string_view noun_;
  std::vector<Waypoint> track_;
  std::vector<std::string> skipped_;
  bool has_doubt_ = false;
};

// Removes the text up to the next of `separators` from `rest`, and returns it.
std::string_view take_coordinate(std::string_view& rest, std::string_view separators) {
  const std::string_view first = rest.substr(0, rest.find_first_of(separators));
  rest = trimmed(rest.substr(std::min(first.size() + 1, rest.size())));
  return trimmed(first);
}

std::vector<Waypoint> parse_table_track(InputFile& file) {
  enum Column : uint8_t { kLat, kLon, kAltitude, kCallsign };
  TimedTable table{file,
                   {{{"lat", "latitude"}, kLatitudes, true, {"position"}},
                    {{"lon", "longitude", "lng", "long"}, kTrackLongitudes, true, {"position"}},
                    {{"altitude", "alt", "height", "elevation"},
                     kTrackAltitudes,
                     false,
                     {"ele", "geoaltitude", "baroaltitude"}},
                    {{}, kTrackAltitudes, false, {"callsign"}}}};
  // Flightradar24 writes "LAT,LON" in one cell, and feet. OpenSky writes metres. Neither says so.
  const bool is_one_cell = table.heading(kLat) == table.heading(kLon);
  if (is_one_cell && table.has(kCallsign)) table.assume_unit(kAltitude, "ft");
  if (const std::string key = heading_key(table.heading(kAltitude));
      key == "geoaltitude" || key == "baroaltitude")
    table.assume_unit(kAltitude, "m");

  TrackBuilder track{file, "line"};
  while (table.next()) {
    std::string_view lon = table.text(kLon);
    const std::string_view lat = is_one_cell ? take_coordinate(lon, ",") : table.text(kLat);
    if (lat.empty() && lon.empty()) {
      track.skip(table.line());
      continue;
    }
    const LatLon place{table.value_in(lat, kLat).value(), table.value_in(lon, kLon).value()};
    track.add(table.line(), table.time(), place, table.value(kAltitude));
  }
  return track.finish();
}

// As the file has them, in degrees and metres.
struct XmlPoint {
  std::string time, lat, lon, altitude;
};

XmlPoint kml_point(std::string time, std::string_view coordinates) {
  const std::string_view separators = coordinates.find(',') == std::string_view::npos ? " \t\r\n" : ",";
  const std::string lon{take_coordinate(coordinates, separators)};
  const std::string lat{take_coordinate(coordinates, separators)};
  return {std::move(time), lat, lon, std::string{coordinates}};
}

// A recorded track wins over the landmarks that come with it.
std::vector<XmlPoint> xml_points(std::string_view text, const std::string& file_name) {
  std::vector<XmlPoint> points;
  for (const char* kind : {"trkpt", "rtept", "wpt"}) {
    for (auto& [values, texts, attributes] : xml_entries(text, file_name, kind))
      points.push_back({values["time"], attributes["lat"], attributes["lon"], values["ele"]});
    if (!points.empty()) return points;
  }
  for (XmlEntry& track : xml_entries(text, file_name, "Track")) {
    const std::vector<std::string>&times = track.texts["when"], &places = track.texts["coord"];
    if (times.size() != places.size()) {
      throw InputError(fmt::format("{}: a KML track has {} <when> and {} <gx:coord>; give each point both",
                                   file_name, times.size(), places.size()));
    }
    for (size_t at = 0; at < times.size(); ++at) points.push_back(kml_point(times[at], places[at]));
  }
  if (!points.empty()) return points;
  for (XmlEntry& mark : xml_entries(text, file_name, "Placemark")) {
    if (mark.texts["Point"].size() == 1 && mark.values.contains("when"))
      points.push_back(kml_point(mark.values["when"], mark.values["coordinates"]));
  }
  return points;
}

std::vector<Waypoint> parse_xml_track(std::string_view text, InputFile& file) {
  const std::vector<XmlPoint> points = xml_points(text, file.name);
  if (points.empty()) {
    throw InputError(
        fmt::format("{}: this XML has no points with times; give a GPX track, or KML with a gx:Track or "
                    "timestamped points",
                    file.name));
  }
  TrackBuilder track{file, "point"};
  std::optional<OrbitTime> start;
  for (size_t number = 1; number <= points.size(); ++number) {
    const XmlPoint& point = points[number - 1];
    const std::optional<OrbitTime> time = parse_date_time(point.time);
    if (point.time.empty()) track.fail(number, "has no time; give a recorded track, not a planned route");
    if (!time)
      track.fail(number,
                 fmt::format("has the time {}; write one like 2026-01-31T10:00:00Z", excerpt(point.time)));
    if (!start) start = time;
    if (point.lat.empty() && point.lon.empty()) {
      track.skip(number);
      continue;
    }
    const auto read = [&](std::string_view name, const std::string& written, const Range& range) {
      const std::optional<double> value = parse_number(written);
      if (!value || *value < parse_quantity(range.least).value().value ||
          *value > parse_quantity(range.most).value().value)
        track.fail(number, fmt::format("has the {} {}; write {} to {}", name, excerpt(written), range.least,
                                       range.most));
      return *value;
    };
    const LatLon place{read("latitude", point.lat, kLatitudes),
                       read("longitude", point.lon, kTrackLongitudes)};
    track.add(number, *time - *start, place,
              point.altitude.empty() ? std::nullopt
                                     : std::optional{read("altitude", point.altitude, kTrackAltitudes)});
  }
  return track.finish();
}

}  // namespace

std::vector<Waypoint> parse_track(InputFile& file) {
  const std::string_view text = trimmed(plain_text(file.bytes, file.name));
  return file.format > 2 && text.starts_with('<') ? parse_xml_track(text, file) : parse_table_track(file);
}

}  // namespace skein

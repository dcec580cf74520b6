#include "model/scenario/xml_track.hh"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/errors.hh"
#include "base/text.hh"
#include "base/xml.hh"
#include "model/scenario/reading.hh"

namespace skein {
namespace {

bool has_time(const XmlPoint& point) { return !point.time.empty(); }

void warn_of_joining(InputFile& file, size_t tracks) {
  if (tracks > 1) file.warn(fmt::format("its {} tracks are joined into one, in the file's order", tracks));
}

// A recorded track wins over the landmarks that come with it.
std::vector<XmlPoint> gpx_points(const pugi::xml_node& document, InputFile& file) {
  std::vector<XmlPoint> best;
  for (const std::string_view kind : {"trkpt", "rtept", "wpt"}) {
    std::vector<XmlPoint> points;
    for (const pugi::xml_node& node : xml_descendants(document, kind)) {
      const auto own = [&](std::string_view name) { return std::string{xml_text(xml_child(node, name))}; };
      const auto degrees = [&](const char* name) {
        return std::string{own("fix") == "none" ? "" : trimmed(node.attribute(name).value())};
      };
      points.push_back({own("time"), degrees("lat"), degrees("lon"), own("ele")});
    }
    if (std::ranges::any_of(best, has_time) || points.empty()) continue;
    if (!best.empty() && std::ranges::none_of(points, has_time)) continue;
    if (!best.empty()) file.warn(fmt::format("its line has no times, so its <{}>s are followed", kind));
    if (kind != "wpt") warn_of_joining(file, xml_descendants(document, kind.substr(0, 3)).size());
    best = std::move(points);
  }
  return best;
}

class KmlPoints {
 public:
  KmlPoints(const pugi::xml_node& document, InputFile& file) {
    add_tracks(document, file);
    if (points_.empty()) add_placemarks(document);
    if (!xml_descendants(document, "NetworkLink").empty())
      file.warn("the files that it links to are left out");
    if (is_clamped_) file.warn("its altitudes are not used where altitudeMode clamps it to the ground");
    if (is_doubtful_)
      file.warn("its altitudes are taken as above sea level, though altitudeMode is not absolute");
  }

  std::vector<XmlPoint> take() { return std::move(points_); }

 private:
  void add(std::string_view time, std::string_view coordinates, std::string_view mode) {
    XmlPoint& point = points_.emplace_back(kml_point(std::string{time}, coordinates));
    const bool is_raised = has_time(point) && !point.altitude.empty() && parse_number(point.altitude) != 0.0;
    if (!mode.starts_with("clamp")) {
      is_doubtful_ = is_doubtful_ || (is_raised && mode != "absolute");
    } else if (is_raised || point.altitude.empty()) {
      is_clamped_ = is_clamped_ || is_raised;
      point.altitude = std::string{"0"};
    }
  }

  void add_tracks(const pugi::xml_node& document, InputFile& file) {
    size_t separate = 0;
    pugi::xml_node whole;  // The MultiTrack that the last track was a part of.
    std::string_view whole_mode;
    bool interpolates = false;
    for (const pugi::xml_node& track : xml_descendants(document, "Track")) {
      const bool goes_on = track.parent() == whole;
      if (!goes_on) {
        ++separate;
        whole = local_name(track.parent()) == "MultiTrack" ? track.parent() : pugi::xml_node{};
        whole_mode = xml_text(xml_child(whole, "altitudeMode"));
        const std::string_view flag = xml_text(xml_child(whole, "interpolate"));
        interpolates = flag == "1" || flag == "true";
      }
      std::vector<std::string_view> times, places;
      for (const pugi::xml_node& child : track) {
        if (local_name(child) == "when") times.push_back(xml_text(child));
        if (local_name(child) == "coord") places.push_back(xml_text(child));
      }
      check_kml_pairs(file.name, times.size(), places.size());
      const std::string_view mode = xml_text(xml_child(track, "altitudeMode"));
      for (size_t at = 0; at < times.size(); ++at) {
        add(times[at], places[at], mode.empty() ? whole_mode : mode);
        points_.back().jumps = at == 0 && goes_on && !interpolates;
      }
    }
    warn_of_joining(file, separate);
  }

  // A camera's time is not the placemark's.
  void add_placemarks(const pugi::xml_node& document) {
    for (const pugi::xml_node& mark : xml_descendants(document, "Placemark")) {
      const std::vector<pugi::xml_node> points = xml_descendants(mark, "Point");
      if (points.empty()) continue;
      add(xml_text(xml_child(xml_child(mark, "TimeStamp"), "when")),
          points.size() == 1 ? xml_text(xml_child(points.front(), "coordinates")) : "",
          xml_text(xml_child(points.front(), "altitudeMode")));
    }
    if (std::ranges::none_of(points_, has_time)) points_.clear();
  }

  std::vector<XmlPoint> points_;
  bool is_clamped_ = false, is_doubtful_ = false;
};

}  // namespace

XmlPoint kml_point(std::string time, std::string_view coordinates) {
  const std::string_view separators = coordinates.find(',') == std::string_view::npos ? " \t\r\n" : ",";
  const std::string lon{take_coordinate(coordinates, separators)};
  const std::string lat{take_coordinate(coordinates, separators)};
  return {std::move(time), lat, lon, std::string{coordinates}};
}

void check_kml_pairs(std::string_view file_name, size_t times, size_t places) {
  if (times == places) return;
  throw InputError(fmt::format("{}: a KML track has {} <when> and {} <gx:coord>; give each point both",
                               file_name, times, places));
}

std::vector<XmlPoint> xml_points(std::string_view text, InputFile& file) {
  const pugi::xml_document document = parse_xml(text, file.name);
  std::vector<XmlPoint> points = gpx_points(document, file);
  return points.empty() ? KmlPoints{document, file}.take() : points;
}

FileTrack track_through(const std::vector<XmlPoint>& points, InputFile& file) {
  if (points.empty()) {
    throw InputError(
        fmt::format("{}: this XML has no points with times; give a GPX track, or KML with a gx:Track or "
                    "timestamped points",
                    file.name));
  }
  TrackBuilder track{file, "point"};
  if (std::ranges::none_of(points, has_time))
    track.fail(1, "has no time; give a recorded track, not a planned route");
  std::optional<DateSpan> dates;
  std::vector<std::string> untimed;
  bool jumps = false;
  for (size_t number = 1; number <= points.size(); ++number) {
    const XmlPoint& point = points[number - 1];
    jumps = jumps || point.jumps;
    if (!has_time(point)) {
      untimed.push_back(fmt::to_string(number));
      continue;
    }
    const std::optional<OrbitTime> time = parse_date_time(point.time);
    if (!time)
      track.fail(number,
                 fmt::format("has the time {}; write one like 2026-01-31T10:00:00Z", excerpt(point.time)));
    if (!dates) dates = {*time, *time, names_zone(point.time)};
    if (*time - dates->last > std::chrono::days{365}) {
      file.reject(
          Flaw::kClockLeap,
          fmt::format("point {} is over a year after the one before; remove those whose clock was not set",
                      number));
    }
    dates->last = *time;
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
    track.add(number, *time - dates->first, place,
              point.altitude.empty() ? std::nullopt
                                     : std::optional{read("altitude", point.altitude, kTrackAltitudes)},
              std::exchange(jumps, false));
  }
  if (!untimed.empty())
    file.warn(fmt::format("points that have no time are left out ({})", first_few(untimed)));
  return track.finish(dates);
}

}  // namespace skein

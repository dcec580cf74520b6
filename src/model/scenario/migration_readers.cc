#include "model/scenario/migration_readers.hh"

#include <fmt/format.h>

#include "base/csv.hh"
#include "base/errors.hh"
#include "base/xml_entries.hh"

namespace skein {
namespace {

// Each value is the first of its name at any depth, and KML's modes are not read.
std::vector<XmlPoint> points_by_name(std::string_view text, const InputFile& source) {
  InputFile file{source.name, text, source.waivers};  // Its warnings are not wanted.
  std::vector<XmlPoint> points;
  for (const char* kind : {"trkpt", "rtept", "wpt"}) {
    for (auto& [values, texts, attributes] : xml_entries(text, file, kind))
      points.push_back({values["time"], attributes["lat"], attributes["lon"], values["ele"]});
    if (!points.empty()) return points;
  }
  for (XmlEntry& track : xml_entries(text, file, "Track")) {
    const std::vector<std::string>&times = track.texts["when"], &places = track.texts["coord"];
    check_kml_pairs(file.name, times.size(), places.size());
    for (size_t at = 0; at < times.size(); ++at) points.push_back(kml_point(times[at], places[at]));
  }
  if (!points.empty()) return points;
  for (XmlEntry& mark : xml_entries(text, file, "Placemark")) {
    if (mark.texts["Point"].size() == 1 && mark.values.contains("when"))
      points.push_back(kml_point(mark.values["when"], mark.values["coordinates"]));
  }
  return points;
}

}  // namespace

std::optional<Heading> read_earlier_heading(std::string_view heading, std::string_view name,
                                            const Range& range) {
  static const std::map<std::string_view, std::string_view> units{
      {"ns", "ns"},     {"us", "us"},     {"ms", "ms"},     {"s", "s"}, {"bps", "bps"},
      {"kbps", "kbps"}, {"mbps", "Mbps"}, {"gbps", "Gbps"}, {"m", "m"}, {"km", "km"},
      {"deg", "deg"},   {"percent", "%"}, {"pct", "%"}};
  const auto one = [](std::string_view unit) { return parse_quantity(fmt::format("1 {}", unit)); };
  const std::string key = heading_key(heading), stem = heading_key(name);
  if (!key.starts_with(stem)) return std::nullopt;
  std::optional<Quantity> unit;
  if (key != stem) {
    if (const auto ending = units.find(key.substr(stem.size())); ending != units.end())
      unit = one(ending->second);
    if (!unit || unit->dimension != range.dimension) return std::nullopt;
  }
  const size_t open = heading.find_first_of("([");
  if (open == std::string_view::npos) return Heading{unit};
  heading.remove_prefix(open + 1);
  unit = one(heading.substr(0, heading.find_first_of(")]")));
  return Heading{unit, unit.has_value()};
}

std::vector<XmlPoint> earlier_xml_points(std::string_view text, InputFile& file) {
  std::vector<XmlPoint> points = points_by_name(text, file);
  InputFile present{file.name, file.bytes};
  bool is_same = false;
  try {
    is_same = xml_points(text, present) == points;
  } catch (const InputError& error) {
    file.warnings.emplace_back(error.what());
  }
  if (is_same) {
    file.warnings.insert(file.warnings.end(), present.warnings.begin(), present.warnings.end());
  } else {
    file.warn(file.waivers.warning(Rule::kXmlTrackModes));
  }
  return points;
}

}  // namespace skein

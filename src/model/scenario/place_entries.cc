#include "model/scenario/place_entries.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/errors.hh"
#include "base/json_entries.hh"
#include "base/text.hh"

namespace skein {
namespace {

using nlohmann::json;

// The number under one of `headings`.
std::optional<double> number_under(const NamedValues& values,
                                   std::initializer_list<std::string_view> headings) {
  for (const auto& [key, value] : values) {
    if (std::ranges::count(headings, heading_key(key)) > 0) return parse_number(value);
  }
  return std::nullopt;
}

// False only if both are numbers, and they differ by more than rounding or the size of a town.
bool may_agree(std::optional<double> degrees, std::optional<double> other) {
  return !degrees || !other || std::abs(std::remainder(*degrees - *other, 360)) <= 0.1;
}

struct Found {
  PackedEntries entries;
  std::optional<size_t> not_degrees;  // The first entry whose place cannot be in degrees.
  // The numbers of entries. The last two have properties that contradict their geometry.
  std::vector<std::string> not_points, swapped, elsewhere;
  std::set<std::string> nested;               // The keys of objects whose values are not read.
  std::set<std::string> nested_keys, wanted;  // Those values' keys as OUTER.INNER, and the columns' headings.
  size_t count = 0;
  std::string other_shape;  // What the last of not_points is, for a message.

  // The geometry wins over any properties that repeat it.
  void add_point(NamedValues values, std::string_view lon, std::string_view lat) {
    const auto said_lat = number_under(values, {"lat", "latitude"});
    const auto said_lon = number_under(values, {"lon", "longitude", "lng", "long"});
    const auto says = [&](std::string_view north, std::string_view east) {
      return may_agree(said_lat, parse_number(trimmed(north))) &&
             may_agree(said_lon, parse_number(trimmed(east)));
    };
    if (!says(lat, lon))
      (said_lat && said_lon && says(lon, lat) ? swapped : elsewhere).push_back(fmt::to_string(count));
    std::erase_if(values, [](const auto& value) {
      const std::string key = heading_key(value.first);
      return key == "lat" || key == "lon" || key == "latitude" || key == "longitude";
    });
    values["lon"] = trimmed(lon);
    values["lat"] = trimmed(lat);
    add(values);
  }

  void add(const NamedValues& values) {
    const auto is_degrees = [&](std::string_view key) {
      return std::abs(number_under(values, {key}).value_or(0)) <= 360;
    };
    if (!not_degrees && !(is_degrees("lat") && is_degrees("lon"))) not_degrees = count;
    entries.add(count, values);
  }
};

const json& member(const json& object, const char* key) {
  static const json missing;
  return object.is_object() && object.contains(key) ? object[key] : missing;
}

bool has_latitude(const NamedValues& values) { return number_under(values, {"lat", "latitude"}).has_value(); }

// With the values of an object in it that holds its place, as in "location": {"lat": 1, "lng": 2}.
NamedValues values_with_place(const json& entry) {
  NamedValues values = plain_values(entry);
  if (has_latitude(values) || !entry.is_object()) return values;
  std::vector<NamedValues> places;
  for (const json& inner : entry) {
    if (NamedValues place = plain_values(inner); has_latitude(place)) places.push_back(std::move(place));
  }
  if (places.size() == 1) values.merge(places.front());
  return values;
}

// Returns those that a column asks for.
NamedValues note_nested(Found& found, const json& object) {
  NamedValues wanted;
  if (!object.is_object()) return wanted;
  for (const auto& [key, inner] : object.items()) {
    if (!inner.is_object() || inner.empty() || key == "geometry" || key == "properties" || key == "crs")
      continue;
    NamedValues values = plain_values(inner);
    if (has_latitude(values)) continue;
    found.nested.insert(key);
    for (auto& [name, value] : values) {
      const std::string& path = *found.nested_keys.insert(fmt::format("{}.{}", key, name)).first;
      if (found.wanted.contains(path)) wanted[path] = std::move(value);
    }
  }
  return wanted;
}

void add_json_entry(Found& found, const json& entry, bool looks_inside) {
  ++found.count;
  NamedValues nested = note_nested(found, entry);
  nested.merge(note_nested(found, member(entry, "properties")));
  const bool is_feature = entry.contains("geometry");
  const json& geometry = is_feature ? member(entry, "geometry") : entry;
  const json &type = member(geometry, "type"), &points = member(geometry, "coordinates");
  if (!is_feature) {
    NamedValues values = looks_inside ? values_with_place(entry) : plain_values(entry);
    const bool is_point = type == "Point" || type == "MultiPoint";
    if (!entry.contains("coordinates") || (looks_inside && !is_point && has_latitude(values))) {
      values.merge(nested);
      found.add(values);
      return;
    }
  }
  NamedValues values = plain_values(member(entry, "properties"));
  values.merge(plain_values(entry));
  values.merge(nested);
  if (!member(entry, "properties").contains("type")) values.erase("type");
  // A coordinate that is no number is refused when it is read.
  const auto add = [&](const json& point) {
    const auto coordinate = [&](size_t at) {
      if (!point.is_array() || at >= point.size() || !point[at].is_primitive()) return std::string{};
      return point[at].is_string() ? point[at].get<std::string>() : point[at].dump();
    };
    found.add_point(values, coordinate(0), coordinate(1));
  };
  if (type == "Point") {
    add(points);
  } else if (type == "MultiPoint" && points.is_array() && points.size() == 1) {
    add(points.front());
  } else {
    found.not_points.push_back(fmt::to_string(found.count));
    found.other_shape = type.is_string() ? fmt::format("has the type {}", excerpt(type.get<std::string>()))
                        : points.is_null()
                            ? "has no geometry"
                            : R"(has coordinates with no "type": "Point" to say which is the latitude)";
  }
}

// The key of the one list of objects in the document, such as a FeatureCollection's. It is blank if the
// document itself is the list.
std::optional<std::string> list_in(const json& document, std::string_view file_name) {
  if (document.is_array()) return "";
  if (member(document, "features").is_array()) return "features";
  std::vector<std::string> keys;
  for (const auto& [key, value] : document.items()) {
    if (value.is_array() && !value.empty() && value.front().is_object()) keys.push_back(key);
  }
  if (keys.size() > 1) {
    throw InputError(fmt::format("{}: this JSON has the lists {}; keep only the list of places", file_name,
                                 listed_excerpts(keys)));
  }
  return keys.empty() ? std::nullopt : std::optional{keys.front()};
}

// GeoJSON before 2016 could declare any reference system. Those in degrees are all near enough to WGS 84.
void check_crs(const json& document, const Found& found, std::string_view file_name) {
  const json& crs = member(member(member(document, "crs"), "properties"), "name");
  if (!crs.is_string() || !found.not_degrees) return;
  throw InputError(
      fmt::format("{}: entry {} is not in degrees, and the file's crs is {}; export it in WGS 84 (EPSG:4326)",
                  file_name, *found.not_degrees, excerpt(crs.get<std::string>())));
}

// A parsed document is many times its text's size. So one reading finds the list, from its first element
// alone, and another takes its elements one at a time.
Found read_json(std::string_view text, InputFile& file, std::span<const CsvColumn> columns) {
  std::map<std::string, size_t> lists;  // How many with each key have elements.
  const json outline = parse_json(text, file.name, [&](const std::string& key, size_t index, const json&) {
    return index == 0 && ++lists[key] > 0;
  });
  Found found;
  for (const CsvColumn& column : columns) found.wanted.insert(column.headings.begin(), column.headings.end());
  const bool looks_inside = file.follows(Rule::kInnerPlaces);
  if (const std::optional<std::string> list = list_in(outline, file.name)) {
    // The last list with a key is the outline's.
    size_t& to_come = lists[*list];
    if (!outline.is_array() && outline.at(*list).empty()) ++to_come;
    if (to_come > 1)
      file.reject(Flaw::kRepeatedList,
                  fmt::format("{} is there twice; make one list of them", excerpt(*list)));
    parse_json(text, file.name, [&](const std::string& key, size_t index, const json& entry) {
      if (key == *list && index == 0) --to_come;
      if (key == *list && to_come == 0) add_json_entry(found, entry, looks_inside);
      return false;
    });
  } else {
    add_json_entry(found, parse_json(text, file.name), looks_inside);
  }
  check_crs(outline, found, file.name);
  return found;
}

Found read_kml(std::string_view text, InputFile& file) {
  std::vector<std::string> links;
  for (XmlEntry& link : xml_entries(text, file, "NetworkLink")) links.push_back(link.values["href"]);
  if (!links.empty())
    file.warn(fmt::format("the files that it links to are left out ({}); name each in the scenario",
                          listed_excerpts(links)));
  Found found;
  read_xml_entries(text, file, "Placemark", [&](XmlEntry&& entry) {
    auto& [mark, texts, attributes] = entry;
    ++found.count;
    if (texts["Point"].size() > 1) {
      file.reject(Flaw::kUnclearPoint, fmt::format("entry {} has {} points; give each a placemark of its own",
                                                   found.count, texts["Point"].size()));
    }
    // A point is "LON,LAT" or "LON,LAT,HEIGHT", and a line or an outline is several of those.
    const std::string_view point = mark["coordinates"], after = point.substr(point.find(',') + 1);
    const std::string_view lat = trimmed(after.substr(0, after.find(',')));
    const auto commas = std::ranges::count(point, ',');
    if (commas == 0 || commas > 2 || lat.find_first_of(" \t\n") != std::string_view::npos) {
      found.not_points.push_back(fmt::to_string(found.count));
      found.other_shape = "is a line, an outline or a track";
      return;
    }
    NamedValues values;
    for (const auto& [key, value] : mark) {
      if (key == "name" || key.starts_with('@')) values[key.substr(key == "name" ? 0 : 1)] = value;
    }
    found.add_point(std::move(values), point.substr(0, point.find(',')), lat);
  });
  return found;
}

}  // namespace

bool PlaceEntries::can_read(const InputFile& file) {
  const std::string_view text = trimmed(plain_text(file.bytes, file.name));
  // A table's title may be in brackets too.
  return text.starts_with('{') || text.starts_with('<') ||
         (text.starts_with('[') && trimmed(text.substr(1)).find_first_of("{[]") == 0);
}

PlaceEntries::PlaceEntries(InputFile& file, std::span<const CsvColumn> columns, std::string_view other_remedy)
    : file_name_(file.name) {
  const std::string_view text = trimmed(plain_text(file.bytes, file.name));
  const bool is_xml = text.starts_with('<');
  Found found = is_xml ? read_kml(text, file) : read_json(text, file, columns);
  entries_ = std::move(found.entries);
  nested_ = std::move(found.nested);
  nested_keys_ = std::move(found.nested_keys);
  if (entries_.size() == 0 && !found.not_points.empty()) {
    throw InputError(
        fmt::format("{}: no entry is a single point; entry {} {}. Give each place a point of its own",
                    file.name, found.not_points.back(), found.other_shape));
  }
  if (entries_.size() == 0) {
    throw InputError(fmt::format("{}: this is {} with no points in it; give points as CSV, GeoJSON or KML",
                                 file.name, is_xml ? "XML" : "JSON"));
  }
  if (!found.not_points.empty())
    file.warn(
        fmt::format("entries that are not single points are left out ({})", first_few(found.not_points)));
  if (!found.swapped.empty()) {
    file.reject(
        Flaw::kUnclearPoint,
        fmt::format("coordinates have the latitude first, by their entries' own properties ({}); write "
                    "the longitude first",
                    first_few(found.swapped)));
  }
  if (!found.elsewhere.empty()) {
    file.warn(fmt::format(
        "entries are placed by their coordinates, though their properties give another place ({})",
        first_few(found.elsewhere)));
  }

  all_keys_ = entries_.keys();
  const std::vector<std::string>& keys = all_keys_;
  for (const CsvColumn& column : columns) {
    if (column.position)
      throw InputError(fmt::format("{}: JSON and KML have no positions; give names in columns", file.name));
    const std::vector<size_t> places = places_of(column, keys);
    if (places.empty() && column.required) {
      throw InputError(fmt::format("{}: no entry has {}; the keys are {}. Rename one{}", file.name,
                                   column.headings.front(), keys.empty() ? "none" : listed_excerpts(keys),
                                   other_remedy));
    }
    if (places.size() > 1) {
      throw InputError(fmt::format("{}: the keys {} and {} mean the same; keep to one", file.name,
                                   excerpt(keys[places[0]]), excerpt(keys[places[1]])));
    }
    keys_.push_back(places.empty() ? std::nullopt : std::optional{keys[places.front()]});
  }
}

std::string PlaceEntries::origin() const {
  return fmt::format("{}: entry {}", file_name_, entries_.number(std::min(position_, entries_.size()) - 1));
}

std::string_view PlaceEntries::text(size_t column) const {
  const std::optional<std::string>& key = keys_[column];
  return key ? text_under(*key) : std::string_view{};
}

std::string_view PlaceEntries::text_under(const std::string& key) const {
  return entries_.value(position_ - 1, key);
}

std::vector<ColumnSurvey> PlaceEntries::survey() const {
  std::vector<ColumnSurvey> columns;
  columns.reserve(all_keys_.size());
  for (const std::string& key : all_keys_) columns.push_back({key, std::ranges::count(keys_, key) > 0});
  for (size_t entry = 0; entry < entries_.size(); ++entry) {
    entries_.show(entry, [&](const std::string& key, std::string_view value) {
      columns[static_cast<size_t>(std::ranges::lower_bound(all_keys_, key) - all_keys_.begin())].add(value);
    });
  }
  return columns;
}

std::optional<size_t> PlaceEntries::place_of(size_t column) const {
  const std::optional<std::string>& key = keys_[column];
  if (!key) return std::nullopt;
  return static_cast<size_t>(std::ranges::lower_bound(all_keys_, *key) - all_keys_.begin());
}

double PlaceEntries::number_in(std::string_view written, size_t column) const {
  const std::optional<double> value = parse_number(written);
  if (!value)
    fail(fmt::format("{} is {}; write a plain number such as -12.5", heading(column), excerpt(text(column))));
  return *value;
}

std::vector<std::string> PlaceEntries::unread_headings() const {
  std::set<std::string> unread = nested_;
  for (size_t entry = 0; entry < entries_.size(); ++entry) {
    entries_.show(entry, [&](const std::string& key, std::string_view value) {
      if (!value.empty() && parse_number(value) != 0.0 && std::ranges::count(keys_, key) == 0)
        unread.insert(key);
    });
  }
  return {unread.begin(), unread.end()};
}

void PlaceEntries::fail(std::string_view problem) const {
  throw InputError(fmt::format("{}: {}", origin(), problem));
}

}  // namespace skein

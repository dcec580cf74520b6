#include "model/scenario/place_file.hh"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/csv.hh"
#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/coordinate_columns.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/place_entries.hh"
#include "model/scenario/section.hh"

namespace skein {
namespace {

// The third column is a gateway's name, or a place's weight.
enum Column : uint8_t { kLatColumn, kLonColumn, kOwnColumn };

const Words kLatitude{"lat",         "latitude",        "lat_deg",          "latitude_deg", "lat_degree",
                      "lat_degrees", "latitude_degree", "latitude_degrees", "lat_dd"};
const Words kLongitude{
    "lon",      "longitude", "lng",        "long",        "lon_deg",          "longitude_deg",
    "long_deg", "lng_deg",   "lon_degree", "lon_degrees", "longitude_degree", "longitude_degrees",
    "lon_dd"};
const Words kPlaceName{"name", "station_name", "site_name", "gateway_name", "gs_name",    "station",
                       "site", "gateway",      "location",  "label",        "title",      "city",
                       "town", "place",        "id",        "gid",          "station_id", "gs_id"};
const Words kWeight{"weight", "weights", "population", "pop"};

constexpr std::string_view kOtherRemedy =
    R"(, or say which is which, as in columns = { lat = "Y", lon = "X" } or, counting from 1, columns = { lat = 3, lon = 4 })";

// `choice` must outlive the columns.
std::array<CsvColumn, 3> columns_for(const Words& own, const ColumnChoice& choice, const InputFile& file) {
  std::array<CsvColumn, 3> columns;
  const std::array<const Words*, 3> roles{&kLatitude, &kLongitude, &own};
  for (const Column at : {kLatColumn, kLonColumn, kOwnColumn}) {
    CsvColumn& column = columns[at];
    column = {.headings = file.known(*roles[at]),
              .required = at != kOwnColumn,
              .may_be_large = roles[at] == &kWeight};
    if (roles[at] == &kPlaceName && choice.empty() && !file.follows(Rule::kUnnamedGateways))
      column.required = true;
    const auto chosen = choice.find(column.headings.front());
    if (chosen == choice.end()) continue;
    if (const auto* position = std::get_if<size_t>(&chosen->second)) {
      column.position = *position - 1;
    } else if (const auto& heading = std::get<std::string>(chosen->second); heading.empty()) {
      column.headings.clear();
    } else {
      column.headings = {heading};
      column.required = true;
    }
  }
  return columns;
}

// A label that could change no answer.
bool is_label(std::string_view heading) {
  const std::string key = heading_key(heading);
  const auto is = [&](std::string_view word) { return key == heading_key(word); };
  const auto ends = [&](std::string_view word) { return key.ends_with(word); };
  return std::ranges::all_of(heading, [](char c) { return c == '#' || c == ' '; }) ||
         std::ranges::any_of(kPlaceName, is) ||
         std::ranges::any_of(
             std::array{"index", "no",      "number",   "country",     "state",   "region", "note",
                        "notes", "remark",  "remarks",  "name_ascii",  "iso_a2",  "iso_a3", "iso2",
                        "iso3",  "comment", "comments", "description", "address", "fid",    "objectid"},
             is) ||
         std::ranges::any_of(std::array{"name", "code"}, ends);
}

template <typename Rows>
void warn_of_unread(InputFile& file, const Rows& rows, const Words& own, const Hemispheres& hemispheres) {
  std::vector<std::string> unread = rows.unread_headings();
  std::erase_if(unread, is_label);
  for (const std::string& heading : hemispheres.headings()) std::erase(unread, heading);
  if (unread.empty()) return;
  const std::string_view role = own.front();
  const std::string remedy =
      rows.has(kOwnColumn)
          ? fmt::format("if that is meant, add columns = {{ {} = {} }}", role,
                        excerpt(rows.heading(kOwnColumn)))
          : fmt::format(
                R"(no column gives the {0}, so add columns = {{ {0} = "HEADING" }}, or "" if none should)",
                role);
  file.warn(fmt::format("nothing reads the column{} {}; {}", unread.size() > 1 ? "s" : "",
                        listed_excerpts(unread), remedy));
}

// It may be the place's own, or that of its country.
void check_for_nested_weight(InputFile& file, const PlaceEntries& entries) {
  for (const std::string& key : entries.nested_keys()) {
    const std::array inner{key.substr(key.rfind('.') + 1)};
    if (places_of({.headings = kWeight}, inner).empty()) continue;
    return file.reject(
        Flaw::kInnerWeight,
        fmt::format(R"({0} may be the weight; add columns = {{ weight = {0} }}, or "" if it is not)",
                    excerpt(key)));
  }
}

template <typename Rows>
double degrees_in(InputFile& file, Rows& row, Column column, Axis axis) {
  const auto [number, sign] = split_degrees(row.text(column), axis);
  const double degrees = row.number_in(number, column);
  if (degrees < 0 && sign < 0)
    file.reject(Flaw::kUnclearCoordinates,
                fmt::format("{} has both a minus and a hemisphere; keep one", excerpt(row.text(column))));
  return degrees * sign;
}

template <typename Rows>
LatLon place_in(InputFile& file, Rows& row, const Hemispheres& hemispheres) {
  const auto [lat, lon] = hemispheres.applied(
      row, {degrees_in(file, row, kLatColumn, Axis::kLat), degrees_in(file, row, kLonColumn, Axis::kLon)});
  if (lat < -90 || lat > 90)
    row.fail(fmt::format(
        "lat is {}; write degrees from -90 to 90, and check that lat and lon are not swapped", lat));
  if (lon < -180 || lon > 360) row.fail(fmt::format("lon is {}; write degrees from -180 to 180", lon));
  return {lat, wrap_longitude(lon)};
}

// Lists put what has no place at 0, 0, which is open sea. A made-up list may mean it: that has whole degrees
// only, or other places on the equator or the meridian.
class NullPlaces {
 public:
  // The file's names count even where the scenario does not use them.
  explicit NullPlaces(std::span<const ColumnSurvey> columns) {
    std::vector<std::string> filled;
    for (const ColumnSurvey& column : columns) filled.push_back(column.values.empty() ? "" : column.heading);
    names_ = places_of({.headings = kPlaceName}, filled);
  }

  // Whether the row is a placeholder, to be left out.
  template <typename Rows>
  bool leaves_out(InputFile& file, const Rows& row, LatLon place, bool lacks_its_name) {
    const auto [lat, lon] = place;
    if (lat != 0 || lon != 0) {
      is_on_axis_ = is_on_axis_ || lat == 0 || lon == 0;
      has_fractions_ = has_fractions_ || lat != std::round(lat) || lon != std::round(lon);
      return false;
    }
    const bool is_nameless = lacks_its_name || (!names_.empty() && row.text_at(names_.front()).empty());
    const bool is_placeholder = is_nameless && file.follows(Rule::kPlaceholders);
    has_nameless_ = has_nameless_ || is_nameless;
    // Without the file's name, and the colon after it.
    const std::string origin{trimmed(row.origin().substr(file.name.size() + 1))};
    (is_placeholder ? placeholders_ : doubtful_)
        .push_back(is_digit(origin.front()) ? "line " + origin : origin);
    return is_placeholder;
  }

  void report(InputFile& file) const {
    if (has_nameless_ && file.applies(Rule::kPlaceholders))
      file.warn(fmt::format("places at 0, 0 that have no name are left out ({})", first_few(placeholders_)));
    if (doubtful_.empty()) return;
    if (is_on_axis_ || !has_fractions_) return;
    file.reject(Flaw::kNullPlace,
                fmt::format("0, 0 is where lists put what has no place ({}); remove that, or write 0.001 if "
                            "it is meant",
                            first_few(doubtful_)));
  }

 private:
  std::vector<size_t> names_;
  std::vector<std::string> placeholders_, doubtful_;
  bool is_on_axis_ = false, has_fractions_ = false, has_nameless_ = false;
};

template <typename Entry, typename ReadRow>
std::vector<Entry> read_rows(InputFile& file, const Words& own, const ColumnChoice& choice, size_t most,
                             const ReadRow& read_row) {
  const std::array<CsvColumn, 3> columns = columns_for(own, choice, file);
  const bool is_by_position =
      std::ranges::any_of(columns, [](const CsvColumn& each) { return each.position.has_value(); });
  const auto read_all = [&](auto row) {
    check_coordinate_heading(file, row.heading(kLatColumn), Axis::kLat, is_by_position);
    check_coordinate_heading(file, row.heading(kLonColumn), Axis::kLon, is_by_position);
    const std::vector<ColumnSurvey> survey = row.survey();
    check_for_minutes(file, survey, row.place_of(kLatColumn).value(), row.place_of(kLonColumn).value());
    const Hemispheres hemispheres{file, survey};
    NullPlaces null_places{survey};
    std::vector<Entry> entries;
    while (row.next()) {
      const LatLon place = place_in(file, row, hemispheres);
      const bool lacks_its_name = &own == &kPlaceName && row.has(kOwnColumn) && row.text(kOwnColumn).empty();
      if (null_places.leaves_out(file, row, place, lacks_its_name)) continue;
      if (entries.size() == most)
        row.fail(fmt::format("the file passes the limit of {} rows; list fewer", most));
      entries.push_back(read_row(row, place));
    }
    null_places.report(file);
    if (entries.empty()) row.fail("the file lists no places; add a row for each");
    if (!choice.contains(own.front())) warn_of_unread(file, row, own, hemispheres);
    return entries;
  };
  if (!file.follows(Rule::kPlaceEntries) || !PlaceEntries::can_read(file))
    return read_all(CsvReader{file, columns, kOtherRemedy});
  PlaceEntries entries{file, columns, kOtherRemedy};
  if (&own == &kWeight && !entries.has(kOwnColumn) && !choice.contains("weight"))
    check_for_nested_weight(file, entries);
  return read_all(std::move(entries));
}

}  // namespace

std::vector<ListedGateway> parse_gateways(InputFile& file, const ColumnChoice& choice) {
  return read_rows<ListedGateway>(file, kPlaceName, choice, kMaxRouters, [](auto& row, LatLon place) {
    ListedGateway listed{{std::string{row.text(kOwnColumn)}, place}, row.origin()};
    if (row.has(kOwnColumn) && listed.gateway.name.empty())
      row.fail(R"(the name is empty; give one, or have them all numbered with columns = { name = "" })");
    return listed;
  });
}

std::vector<WeightedPlace> parse_places(InputFile& file, const ColumnChoice& choice) {
  auto places = read_rows<WeightedPlace>(file, kWeight, choice, kMaxTerminals, [](auto& row, LatLon where) {
    const WeightedPlace place{where,
                              row.has(kOwnColumn) ? row.number_in(row.text(kOwnColumn), kOwnColumn) : 1};
    if (place.weight < 0 || place.weight > 1e30)
      row.fail(fmt::format("weight is {}; write 0 to 1e30", place.weight));
    return place;
  });
  if (std::none_of(places.begin(), places.end(), [](const auto& place) { return place.weight > 0; })) {
    throw InputError(fmt::format("{}: every weight is 0; make at least one positive", file.name));
  }
  return places;
}

}  // namespace skein

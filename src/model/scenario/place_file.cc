#include "model/scenario/place_file.hh"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/csv.hh"
#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/place_entries.hh"

namespace skein {
namespace {

// The third column is a gateway's name, or a place's weight.
enum Column : uint8_t { kLatColumn, kLonColumn, kOwnColumn };

struct ColumnRole {
  std::vector<std::string_view> headings;
  size_t known_to_format_1 = 0;  // How many, from the first.
};

const ColumnRole kLatitude{{"lat", "latitude", "lat_deg", "latitude_deg", "lat_degree", "lat_degrees",
                            "latitude_degree", "latitude_degrees", "lat_dd"},
                           4};
const ColumnRole kLongitude{
    {"lon", "longitude", "lng", "long", "lon_deg", "longitude_deg", "long_deg", "lng_deg", "lon_degree",
     "lon_degrees", "longitude_degree", "longitude_degrees", "lon_dd"},
    6};
const ColumnRole kPlaceName{
    {"name", "station_name", "site_name", "gateway_name", "gs_name", "station", "site", "gateway", "location",
     "label", "title", "city", "town", "place", "id", "gid", "station_id", "gs_id"},
    1};
const ColumnRole kWeight{{"weight", "weights", "population", "pop"}, 2};

constexpr std::string_view kOtherRemedy =
    R"(, or say which is which, as in columns = { lat = "Y", lon = "X" } or, counting from 1, columns = { lat = 3, lon = 4 })";

// `choice` must outlive the columns.
std::array<CsvColumn, 3> columns_for(const ColumnRole& own, const ColumnChoice& choice, bool is_format_1) {
  std::array<CsvColumn, 3> columns;
  const std::array<const ColumnRole*, 3> roles{&kLatitude, &kLongitude, &own};
  for (const Column at : {kLatColumn, kLonColumn, kOwnColumn}) {
    CsvColumn& column = columns[at];
    column = {
        .headings = roles[at]->headings, .required = at != kOwnColumn, .may_be_large = roles[at] == &kWeight};
    if (is_format_1) column.headings.resize(roles[at]->known_to_format_1);
    if (is_format_1 && roles[at] == &kPlaceName && choice.empty()) column.required = true;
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
         std::ranges::any_of(kPlaceName.headings, is) ||
         std::ranges::any_of(
             std::array{"index", "no",      "number",   "country",     "state",   "region", "note",
                        "notes", "remark",  "remarks",  "name_ascii",  "iso_a2",  "iso_a3", "iso2",
                        "iso3",  "comment", "comments", "description", "address", "fid",    "objectid"},
             is) ||
         std::ranges::any_of(std::array{"name", "code"}, ends);
}

template <typename Rows>
void warn_of_unread(InputFile& file, const Rows& rows, const ColumnRole& own) {
  std::vector<std::string> unread = rows.unread_headings();
  std::erase_if(unread, is_label);
  if (unread.empty()) return;
  const std::string_view role = own.headings.front();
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

// Matching ignores what a heading has in brackets, which is harmless only for degrees north and east.
void check_unit(InputFile& file, const std::string& heading) {
  const size_t bracket = heading.find_first_of("([");
  if (bracket == std::string::npos) return;
  std::string unit = heading_key(heading.substr(bracket + 1));
  for (const std::string_view degrees : {"degrees", "deg"}) {
    if (unit.starts_with(degrees)) unit.erase(0, degrees.size());
  }
  if (unit.starts_with("rad") || unit == "w" || unit == "west" || unit == "s" || unit == "south")
    file.reject(fmt::format("the column {} is not in degrees north or east; convert it", excerpt(heading)),
                2);
}

// Takes "52.1", "52.1°" and "52.1 N". `sides` has the letters of the positive and the negative hemisphere.
template <typename Rows>
double degrees_in(Rows& row, Column column, std::string_view sides) {
  std::string_view text = row.text(column);
  const size_t side = text.size() < 2 ? std::string_view::npos : sides.find(text.back());
  if (side != std::string_view::npos && !text.starts_with('-'))
    text = trimmed(text.substr(0, text.size() - 1));
  if (constexpr std::string_view kDegree = "\u00b0"; text.ends_with(kDegree))
    text = trimmed(text.substr(0, text.size() - kDegree.size()));
  return row.number_in(text, column) * (side == 1 ? -1 : 1);
}

template <typename Rows>
LatLon place_in(Rows& row) {
  const double lat = degrees_in(row, kLatColumn, "NS");
  const double lon = degrees_in(row, kLonColumn, "EW");
  if (lat < -90 || lat > 90)
    row.fail(fmt::format(
        "lat is {}; write degrees from -90 to 90, and check that lat and lon are not swapped", lat));
  if (lon < -180 || lon > 360) row.fail(fmt::format("lon is {}; write degrees from -180 to 180", lon));
  return {lat, wrap_longitude(lon)};
}

template <typename Entry, typename ReadRow>
std::vector<Entry> read_rows(InputFile& file, const ColumnRole& own, const ColumnChoice& choice, size_t most,
                             const ReadRow& read_row) {
  const auto read_all = [&](auto row) {
    check_unit(file, row.heading(kLatColumn));
    check_unit(file, row.heading(kLonColumn));
    std::vector<Entry> entries;
    while (row.next()) {
      if (entries.size() == most)
        row.fail(fmt::format("the file passes the limit of {} rows; list fewer", most));
      entries.push_back(read_row(row));
    }
    if (entries.empty()) row.fail("the file lists no places; add a row for each");
    if (!choice.contains(own.headings.front())) warn_of_unread(file, row, own);
    return entries;
  };
  const std::array<CsvColumn, 3> columns = columns_for(own, choice, file.format == 1);
  if (file.format > 1 && PlaceEntries::can_read(file))
    return read_all(PlaceEntries{file, columns, kOtherRemedy});
  return read_all(CsvReader{file, columns, kOtherRemedy});
}

}  // namespace

std::vector<ListedGateway> parse_gateways(InputFile& file, const ColumnChoice& choice) {
  return read_rows<ListedGateway>(file, kPlaceName, choice, kMaxRouters, [](auto& row) {
    ListedGateway listed{{std::string{row.text(kOwnColumn)}, place_in(row)}, row.origin()};
    if (row.has(kOwnColumn) && listed.gateway.name.empty())
      row.fail(R"(the name is empty; give one, or have gateways numbered with columns = { name = "" })");
    return listed;
  });
}

std::vector<WeightedPlace> parse_places(InputFile& file, const ColumnChoice& choice) {
  auto places = read_rows<WeightedPlace>(file, kWeight, choice, kMaxTerminals, [](auto& row) {
    const WeightedPlace place{place_in(row),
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

#include "model/scenario/coordinate_columns.hh"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>

#include "base/text.hh"

namespace skein {
namespace {

// As a word of its own, or as the last of "lonW".
bool has_letter(std::string_view heading, char capital) {
  const auto at = [&](size_t place) {
    return place < heading.size() ? static_cast<unsigned char>(heading[place]) : ' ';
  };
  for (size_t place = 0; place < heading.size(); ++place) {
    const bool starts_word =
        std::isalpha(at(place - 1)) == 0 || (std::islower(at(place - 1)) != 0 && at(place) == capital);
    if (std::toupper(at(place)) == capital && starts_word && std::isalpha(at(place + 1)) == 0) return true;
  }
  return false;
}

bool holds_whole_degrees(const ColumnSurvey& column) {
  return std::ranges::all_of(
      column.values, [](const std::string& value) { return value.find_first_of(".,") == std::string::npos; });
}

bool could_hold_minutes(const ColumnSurvey& column) {
  return !column.is_read && !column.values.empty() &&
         std::ranges::all_of(column.values, [](std::string value) {
           std::ranges::replace(value, ',', '.');
           const std::optional<double> number =
               parse_number(value.substr(0, value.find_first_not_of("0123456789.")));
           return number && *number <= 60;
         });
}

bool is_headed_as_minutes(const ColumnSurvey& column) {
  const std::string key = heading_key(column.heading);
  return std::ranges::any_of(
      std::array{"latmin", "latitudemin", "lonmin", "longmin", "longitudemin", "lngmin"},
      [&](std::string_view start) { return key.starts_with(start); });
}

}  // namespace

void check_coordinate_heading(InputFile& file, const std::string& heading, Axis axis, bool is_by_position) {
  const std::string problem =
      fmt::format("the column {} is not in degrees north or east; convert it", excerpt(heading));
  const size_t bracket = std::min(heading.find_first_of("(["), heading.size());
  std::string unit = heading_key(heading.substr(std::min(bracket + 1, heading.size())));
  for (const std::string_view degrees : {"degrees", "deg"}) {
    if (unit.starts_with(degrees)) unit.erase(0, degrees.size());
  }
  if (unit.starts_with("rad") || unit == "w" || unit == "west" || unit == "s" || unit == "south")
    return file.reject(is_by_position ? Flaw::kUnclearCoordinates : Flaw::kCoordinateUnit, problem);

  const std::string all = heading_key(heading.substr(0, bracket)) + unit;
  const auto says = [&](std::string_view word) { return all.find(word) != std::string::npos; };
  const bool is_lat = axis == Axis::kLat;
  const bool says_other_side =
      says("west") || says("south") ||
      (has_letter(heading, is_lat ? 'S' : 'W') && !heading.ends_with("_s"));  // A source's.
  const bool says_usual_side = says("east") || says("north") || has_letter(heading, is_lat ? 'N' : 'E');
  const bool is_reversed =
      says_other_side && !says_usual_side && !says("neg") && heading.find('-', bracket) == std::string::npos;
  if (is_reversed || all.ends_with("rad") || unit == "gon" || unit == "m" || unit == "km" ||
      std::ranges::any_of(std::array{"radian", "dms", "ddmm", "arcmin", "arcsec", "utm"}, says))
    file.reject(Flaw::kUnclearCoordinates, problem);
}

void check_for_minutes(InputFile& file, std::span<const ColumnSurvey> columns, size_t lat, size_t lon) {
  if (!holds_whole_degrees(columns[lat]) || !holds_whole_degrees(columns[lon])) return;
  const auto has_minutes_next = [&](size_t place) {
    return place + 1 < columns.size() && could_hold_minutes(columns[place + 1]);
  };
  const auto names_minutes = [](const ColumnSurvey& column) {
    return is_headed_as_minutes(column) && could_hold_minutes(column);
  };
  if ((has_minutes_next(lat) && has_minutes_next(lon)) || std::ranges::any_of(columns, names_minutes))
    file.reject(
        Flaw::kUnclearCoordinates,
        "lat and lon are whole degrees, and other columns seem to hold their minutes; write decimal degrees");
}

}  // namespace skein

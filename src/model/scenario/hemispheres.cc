#include "model/scenario/hemispheres.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/text.hh"
#include "model/scenario/section.hh"

namespace skein {
namespace {

struct AxisWords {
  Words names;               // Of the coordinate.
  Words positive, negative;  // In a cell. Each starts with its letter.
  Words pairs;               // Headings that need no name beside them.
};

const std::array<AxisWords, 2> kAxes{{{{"latitude", "lat"},
                                       {"n", "north", "northern", "ne", "nw"},
                                       {"s", "south", "southern", "se", "sw"},
                                       {"ns", "sn", "nors", "northsouth"}},
                                      {{"longitude", "long", "lon", "lng"},
                                       {"e", "east", "eastern", "ne", "se"},
                                       {"w", "west", "western", "nw", "sw"},
                                       {"ew", "we", "eorw", "eastwest"}}}};

const AxisWords& words_of(Axis axis) { return kAxes[static_cast<size_t>(axis)]; }

// 1 for north or east, -1 for south or west, and 0 for anything else.
int side_in(std::string_view cell, Axis axis) {
  const std::string key = heading_key(cell);
  if (std::ranges::count(words_of(axis).negative, key) > 0) return -1;
  return std::ranges::count(words_of(axis).positive, key) > 0 ? 1 : 0;
}

bool erase_word(std::string& key, const Words& words) {
  for (const std::string_view word : words) {
    if (const size_t at = key.find(word); at != std::string::npos) {
      key.erase(at, word.size());
      return true;
    }
  }
  return false;
}

// "N/S", "lat_dir" or "GPSLatitudeRef". A bare "hemisphere" may be either axis's.
bool is_headed_as_side(std::string_view heading, Axis axis) {
  std::string key = heading_key(heading);
  erase_word(key, {"gps"});
  const bool has_name = erase_word(key, words_of(axis).names);
  const bool says_hemisphere = erase_word(key, {"hemisphere", "hemi", "hem", "quadrant"});
  const bool says_side = erase_word(key, {"direction", "dir", "indicator", "ind", "ref", "side", "sign"});
  return std::ranges::count(words_of(axis).pairs, key) > 0 ||
         (key.empty() && (says_hemisphere || (has_name && says_side)));
}

// A course, or the code of a country or region, may be spelt like a hemisphere.
bool is_headed_otherwise(std::string_view heading) {
  std::string key = heading_key(heading);
  return key == "cc" || erase_word(key, {"course", "heading", "bearing", "wind", "compass", "country", "iso",
                                         "state", "province", "region", "zone", "district", "postcode"});
}

// Such as SE, which under an unknown heading is likelier to be Sweden.
bool has_both_axes(const ColumnSurvey& column) {
  return std::ranges::any_of(column.values, [](const std::string& value) {
    return side_in(value, Axis::kLat) != 0 && side_in(value, Axis::kLon) != 0;
  });
}

}  // namespace

SignedText split_degrees(std::string_view text, Axis axis) {
  const std::string_view sides = axis == Axis::kLat ? "NS" : "EW";
  const size_t side = text.size() < 2 ? std::string_view::npos : sides.find(text.back());
  if (side != std::string_view::npos && !text.starts_with('-'))
    text = trimmed(text.substr(0, text.size() - 1));
  if (constexpr std::string_view kDegree = "\u00b0"; text.ends_with(kDegree))
    text = trimmed(text.substr(0, text.size() - kDegree.size()));
  return {text, side == 1 ? -1.0 : 1.0};
}

Hemispheres::Hemispheres(InputFile& file, std::span<const ColumnSurvey> columns) {
  std::array<std::vector<Found>, 2> unheaded;
  for (const Axis axis : {Axis::kLat, Axis::kLon}) {
    const auto index = static_cast<size_t>(axis);
    for (size_t place = 0; place < columns.size(); ++place) {
      const ColumnSurvey& column = columns[place];
      const auto sides = std::ranges::count_if(
          column.values, [&](const std::string& value) { return side_in(value, axis) != 0; });
      if (column.is_read || column.values.empty()) continue;
      if (!is_headed_as_side(column.heading, axis)) {
        // Right after a coordinate, one odd cell such as n/a is for its row to refuse.
        const bool may_have_odd_cell = sides > 0 && place > 0 && columns[place - 1].is_read;
        if (sides + (may_have_odd_cell ? 1 : 0) >= std::ssize(column.values) &&
            !is_headed_otherwise(column.heading))
          unheaded[index].push_back({place, column.heading});
      } else if (sides > 0 || !is_headed_as_side(column.heading, static_cast<Axis>(1 - index))) {
        if (!columns_[index]) columns_[index] = {place, column.heading};
      }
    }
  }
  const auto is_known = [&](size_t index) {
    const auto is_plain = [&](const Found& column) { return !has_both_axes(columns[column.place]); };
    return columns_[index] || std::ranges::count_if(unheaded[index], is_plain) == 1;
  };
  const bool is_pair = is_known(0) && is_known(1);
  for (const size_t index : {0U, 1U}) {
    if (columns_[index]) continue;
    for (const Found& column : unheaded[index]) {
      const auto is_negative = [&](const std::string& value) {
        return side_in(value, static_cast<Axis>(index)) < 0;
      };
      if (is_pair && !has_both_axes(columns[column.place])) {
        columns_[index] = column;
      } else if (std::ranges::any_of(columns[column.place].values, is_negative)) {
        file.warn(fmt::format("column {} ({}) is not taken for a hemisphere; if it is one, head it {}",
                              column.place + 1, excerpt(column.heading), index == 0 ? "N/S" : "E/W"));
      }
    }
  }
  if (!headings().empty() && !file.applies(Rule::kHemispheres, listed_excerpts(headings()))) columns_ = {};
}

std::vector<std::string> Hemispheres::headings() const {
  std::vector<std::string> found;
  for (const std::optional<Found>& column : columns_) {
    if (column) found.push_back(column->heading);
  }
  return found;
}

std::optional<double> Hemispheres::with_side(double degrees, std::string_view cell, Axis axis) {
  if (cell.empty() || degrees == 0) return degrees;
  const int side = cell == "-" || cell == "-1" ? -1 : cell == "+" || cell == "1" ? 1 : side_in(cell, axis);
  if (side == 0 || (side > 0 && degrees < 0) || (side < 0 && degrees > 180)) return std::nullopt;
  return side * std::abs(degrees);
}

std::string Hemispheres::contradiction(double degrees, std::string_view cell, const Found& column) {
  return fmt::format(
      "{} under {} is not the hemisphere of {}; write N, S, E or W beside degrees with no sign",
      excerpt(cell), excerpt(column.heading), degrees);
}

}  // namespace skein

#include "model/scenario/presets.hh"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

#include "base/csv.hh"
#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/suggest.hh"

namespace skein {
namespace {

struct Cities {
  std::unordered_map<std::string, LatLon> by_spelling;
  std::vector<std::string> names;
  std::unordered_map<std::string, std::vector<std::string>>
      with_countries;  // By the spelling of a bare name.
};

Cities read_cities() {
  enum Column : uint8_t { kName, kAsciiName, kCountry, kCountryCode, kLat, kLon };
  Cities cities;
  const std::vector<CsvColumn> columns{{{"name"}},         {{"ascii_name"}}, {{"country"}},
                                       {{"country_code"}}, {{"lat"}},        {{"lon"}}};
  // The most populous come first, so they keep a shared name.
  for (CsvReader row{preset_files().at("cities.csv"), "cities.csv", columns}; row.next();) {
    const LatLon place{row.number(kLat), row.number(kLon)};
    cities.names.emplace_back(row.text(kAsciiName));
    for (const std::string_view name : {row.text(kName), row.text(kAsciiName)}) {
      cities.by_spelling.emplace(caseless(name), place);
      std::vector<std::string>& whole_names = cities.with_countries[caseless(name)];
      const std::string whole = excerpt(fmt::format("{}, {}", row.text(kAsciiName), row.text(kCountry)));
      if (std::ranges::count(whole_names, whole) == 0) whole_names.push_back(whole);
      for (const std::string_view country : {row.text(kCountry), row.text(kCountryCode)}) {
        cities.by_spelling.emplace(caseless(fmt::format("{}, {}", name, country)), place);
      }
    }
  }
  return cities;
}

const Cities& all_cities() {
  static const Cities cities = read_cities();
  return cities;
}

}  // namespace

std::optional<std::string_view> find_preset(std::string_view name, std::string_view extension) {
  const auto found = preset_files().find(fmt::format("{}{}", name, extension));
  return found == preset_files().end() ? std::nullopt : std::optional{found->second};
}

std::vector<std::string_view> preset_names(std::string_view extension) {
  std::vector<std::string_view> names;
  for (const auto& [file, bytes] : preset_files()) {
    if (file.ends_with(extension)) names.push_back(file.substr(0, file.size() - extension.size()));
  }
  return names;
}

std::optional<LatLon> place_of_city(std::string_view name) {
  const auto found = all_cities().by_spelling.find(caseless(trimmed(name)));
  return found == all_cities().by_spelling.end() ? std::nullopt : std::optional{found->second};
}

const std::vector<std::string>& city_names() { return all_cities().names; }

LatLon find_city(std::string_view name) {
  if (const std::optional<LatLon> place = place_of_city(name)) return *place;
  const std::vector<std::string_view> names{city_names().begin(), city_names().end()};
  // The bare name may be another country's city.
  const auto known = all_cities().with_countries.find(caseless(trimmed(name.substr(0, name.rfind(',')))));
  throw InputError(fmt::format("no city is called {}; give lat and lon instead, or {}", excerpt(name),
                               known == all_cities().with_countries.end()
                                   ? suggest(name, names)
                                   : fmt::format("write {}", fmt::join(known->second, " or "))));
}

}  // namespace skein

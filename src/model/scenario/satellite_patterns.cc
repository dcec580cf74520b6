#include "model/scenario/satellite_patterns.hh"

#include <fmt/format.h>
#include <fnmatch.h>

#include <set>

#include "base/text.hh"

namespace skein {

bool is_pattern(std::string_view text) { return text.find_first_of("*?[") != std::string_view::npos; }

bool fits_pattern(const std::string& name, const std::string& pattern) {
  return ::fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

std::vector<uint32_t> SatellitePatterns::read(Section& section, std::string_view key) {
  if (!sky_) {
    sky_.emplace(scenario_.shells, scenario_.earth, scenario_.time.start, scenario_.time.orbit_time({}));
    for (uint32_t satellite = 0; satellite < sky_->size(); ++satellite) names_.add(name(satellite), "shells");
  }
  std::set<uint32_t> found;
  for (const std::string& text : section.texts(key)) {
    if (names_.find(text) || !is_pattern(text)) {
      found.insert(names_.require(text, section, key));
      continue;
    }
    bool fits_any = false;
    for (uint32_t satellite = 0; satellite < sky_->size(); ++satellite) {
      if (!fits_pattern(name(satellite), text)) continue;
      fits_any = true;
      found.insert(satellite);
    }
    if (fits_any) continue;
    section.refuse(key, fmt::format("no satellite's name fits {}; write a pattern like {}", excerpt(text),
                                    excerpt(scenario_.shells.front().name + "/*")));
  }
  return {found.begin(), found.end()};
}

LatLon SatellitePatterns::place_at_start(uint32_t satellite) const {
  const Vec3 position = sky_->position(satellite, scenario_.time.orbit_time({}));
  return is_flying(position) ? place_below(scenario_.earth, position) : LatLon{};
}

}  // namespace skein

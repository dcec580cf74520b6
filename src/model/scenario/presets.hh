#pragma once

#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "model/orbit/geometry.hh"

namespace skein {

// The files of presets/ and of examples/starter/, which the build compiles in.
const std::map<std::string_view, std::string_view>& preset_files();
const std::map<std::string_view, std::string_view>& starter_files();

std::optional<std::string_view> find_preset(std::string_view name, std::string_view extension);
std::vector<std::string_view> preset_names(std::string_view extension);

// Finds "Paris", "Paris, France" or "Paris, FR", in any letter case; of several, the most populous. Throws
// InputError, without a place in a file, if there is none.
LatLon find_city(std::string_view name);
// The same, but nothing if there is none.
std::optional<LatLon> place_of_city(std::string_view name);
// The most populous first.
const std::vector<std::string>& city_names();

}  // namespace skein

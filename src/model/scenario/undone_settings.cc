#include "model/scenario/undone_settings.hh"

#include <fmt/format.h>

#include "model/scenario/layers.hh"

namespace skein {
namespace {

void note_with_inner_values(Reading& reading, const toml::node& setting, const std::string& about) {
  reading.undone.emplace(&setting, about);
  if (const toml::array* const list = setting.as_array()) {
    for (const toml::node& entry : *list) note_with_inner_values(reading, entry, about);
  } else if (const toml::table* const table = setting.as_table()) {
    for (const auto& [key, entry] : *table) note_with_inner_values(reading, entry, about);
  }
}

}  // namespace

bool note_undone(Reading& reading, const toml::node& setting, const std::string& about) {
  if (!reading.variables.empty()) note_with_inner_values(reading, setting, about);
  // A number or a flag keeps the origin of the variable that it came from.
  const auto fills = [&](const auto& use) { return std::ranges::count(use.second.settings, &setting) > 0; };
  return is_typed(setting) && (setting.is_string() || std::ranges::none_of(reading.variables, fills));
}

bool note_undone(Reading& reading, const Section& section, std::string_view key, std::string_view problem) {
  return section.has(key) && note_undone(reading, section.value(key), section.about(key, problem));
}

void require_uses_of_variables(Reading& reading) {
  const auto is_undone = [&](const toml::node* setting) { return reading.undone.contains(setting); };
  for (const auto& [name, use] : reading.variables) {
    if (use.typed_at.empty() || use.goes_elsewhere || !std::ranges::all_of(use.settings, is_undone)) continue;
    reading.reject(Flaw::kUndoneSetting, fmt::format("{}: this goes only to what has no effect. {}",
                                                     use.typed_at, reading.undone.at(use.settings.front())));
  }
}

}  // namespace skein

#include "model/scenario/replayed.hh"

#include <toml++/toml.h>

#include <sstream>
#include <string>

namespace skein {
namespace {

// `erase` returns how many keys it took.
ScenarioBundle after_erasing(ScenarioBundle resolved, const auto& erase) {
  std::string& text = resolved.at("scenario.toml");
  toml::table scenario = toml::parse(text);
  if (erase(scenario) == 0) return resolved;
  // By default a text of several lines is written between ''', even if it holds those.
  std::ostringstream written;
  written << toml::toml_formatter{scenario, toml::format_flags::allow_unicode_strings};
  text = written.str();
  return resolve_bundle(resolved).bundle;
}

}  // namespace

ScenarioBundle without_pins(ScenarioBundle resolved) {
  return after_erasing(std::move(resolved), [](toml::table& scenario) {
    size_t pins = 0;
    if (toml::array* endpoints = scenario["endpoints"].as_array()) {
      for (toml::node& endpoint : *endpoints) pins += endpoint.as_table()->erase("host");
    }
    return pins;
  });
}

ScenarioBundle with_exact_background(ScenarioBundle resolved) {
  return after_erasing(std::move(resolved),
                       [](toml::table& scenario) { return scenario.erase("background"); });
}

}  // namespace skein

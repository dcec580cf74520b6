#include "model/scenario/environment.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/layers.hh"
#include "model/scenario/section.hh"

namespace skein {

void check_variable(std::string_view name, const toml::node& value) {
  const auto refuse = [&](std::string_view problem) {
    throw InputError(fmt::format("{}: variable {}: {}", origin_of(value), excerpt(name), problem));
  };
  const auto is_allowed = [](unsigned char letter) { return std::isalnum(letter) != 0 || letter == '_'; };
  if (name.empty() || (name[0] >= '0' && name[0] <= '9') || !std::ranges::all_of(name, is_allowed))
    refuse("name it with letters, digits and _, and start with no digit");
  if (name.starts_with("SKEIN_")) refuse("skein sets the names that start with SKEIN_; choose another");
  if (!value.is_string() && !value.is_number() && !value.is_boolean() && !bare_word(value))
    refuse("write text, a number, true or false");
  if (variable_text(value).find('\0') != std::string::npos) refuse("text cannot hold \\u0000; remove it");
}

std::string variable_text(const toml::node& value) {
  if (const auto* text = value.as_string()) return text->get();
  if (std::optional<std::string> typed = bare_word(value)) return std::move(*typed);
  if (const auto* whole = value.as_integer()) return fmt::to_string(whole->get());
  if (const auto* flag = value.as_boolean()) return fmt::to_string(flag->get());
  return fmt::to_string(value.value_or(0.0));
}

// In single quotes a shell expands nothing.
std::string export_command(std::string_view name, std::string_view value) {
  std::string quoted;
  for (const char letter : value) quoted += letter == '\'' ? R"('\'')" : std::string(1, letter);
  return fmt::format("export {}='{}'; ", name, quoted);
}

std::map<std::string, std::string> scenario_variables(const Scenario& scenario, size_t endpoint) {
  return {{"SKEIN_ENDPOINT", scenario.endpoints[endpoint].own_name()},
          {"SKEIN_DURATION_S", fmt::to_string(to_seconds(scenario.duration))},
          {"SKEIN_SEED", fmt::to_string(scenario.seed)}};
}

}  // namespace skein

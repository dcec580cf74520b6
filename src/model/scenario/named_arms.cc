#include "model/scenario/named_arms.hh"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/errors.hh"
#include "model/scenario/environment.hh"
#include "model/scenario/names.hh"
#include "model/scenario/suggest.hh"

namespace skein {
namespace {

constexpr size_t kMostArms = 1000;

std::string as_typed(const toml::node& value) {
  if (const auto* text = value.as_string()) return toml_string(text->get());
  if (value.is_number()) return variable_text(value);
  std::vector<std::string> parts;
  if (const toml::array* list = value.as_array()) {
    for (const toml::node& entry : *list) parts.push_back(as_typed(entry));
    return fmt::format("[{}]", fmt::join(parts, ", "));
  }
  if (const toml::table* table = value.as_table()) {
    for (const auto& [key, entry] : *table) parts.push_back(toml_string(key.str()) + " = " + as_typed(entry));
    return fmt::format("{{{}}}", fmt::join(parts, ", "));
  }
  std::ostringstream text;
  text << toml::node_view{value};
  return text.str();
}

// A dotted key stays one, and a table in braces is a value, as they are for --set.
void add_settings(const toml::table& table, const std::string& prefix, std::vector<std::string>& sets) {
  for (const auto& [key, value] : table) {
    const std::string path = prefix + std::string{key.str()};
    if (const toml::table* inner = value.as_table();
        inner != nullptr && !inner->is_inline() && !inner->empty()) {
      add_settings(*inner, path + '.', sets);
    } else {
      sets.push_back(fmt::format("{}={}", path, as_typed(value)));
    }
  }
}

void add_checks(toml::table& scenario, toml::array& checks) {
  // If the scenario's own are no list, their reader says so.
  toml::array* const all = scenario.emplace<toml::array>("checks").first->second.as_array();
  if (all == nullptr) return;
  for (toml::node& check : checks) all->push_back(std::move(check));
}

}  // namespace

std::vector<std::string> names_of_arms(const toml::table& scenario) {
  Words keys;
  for (const auto& [key, value] : scenario) keys.push_back(key.str());
  Section top{scenario, "", keys};
  Names taken{"arm"};
  std::vector<std::string> names;
  for (Section* arm : top.tables("arms", {"name", "set", "checks"}, kMostArms)) {
    taken.add(names.emplace_back(read_name(*arm, "name", NameUse::kLabel)), arm->origin("name"));
    const toml::table* const set = arm->free_table("set");
    if (set != nullptr && (*set)["checks"].is_array() && arm->has("checks"))
      arm->refuse("checks", "set.checks would replace these too; list them there");
    if (set != nullptr && set->contains("seed"))
      arm->refuse("set", "arms are paired by seed, so none can have its own; give seeds with --seeds");
    if (arm->has("checks") && !arm->is_list("checks")) arm->refuse("checks", "write checks = [{ ... }]");
  }
  return names;
}

std::vector<std::string> choose_arm(toml::table& scenario, std::string_view name) {
  const std::vector<std::string> names = names_of_arms(scenario);
  std::vector<std::string> sets;
  if (!name.empty()) {
    const auto found = std::ranges::find(names, name);
    if (names.empty()) throw InputError("the scenario has no [[arms]]");
    if (found == names.end())
      throw InputError("the scenario has no such arm; " + suggest(name, Words{names.begin(), names.end()}));
    auto arm = scenario["arms"][static_cast<size_t>(found - names.begin())];
    if (const toml::table* set = arm["set"].as_table()) add_settings(*set, "", sets);
    if (toml::array* checks = arm["checks"].as_array()) add_checks(scenario, *checks);
  }
  scenario.erase("arms");
  return sets;
}

}  // namespace skein

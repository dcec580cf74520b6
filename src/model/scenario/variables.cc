#include "model/scenario/variables.hh"

#include <fmt/format.h>

#include <set>
#include <string>
#include <utility>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/environment.hh"
#include "model/scenario/layers.hh"
#include "model/scenario/section.hh"
#include "model/scenario/suggest.hh"

namespace skein {
namespace {

constexpr size_t kMostVariables = 100, kMostBytes = 8192, kLongestText = 1 << 17;

const toml::node& named(const toml::table& variables, std::string_view name, const toml::node& user) {
  if (const toml::node* value = variables.get(name)) return *value;
  Words names;
  for (const auto& [key, value] : variables) names.push_back(key.str());
  throw InputError(
      fmt::format("{}: there is no variable {}; {}", origin_of(user), excerpt(name), suggest(name, names)));
}

// Returns a number or a flag to put in the text's place, if the text is only the name of one.
const toml::node* expand_text(const toml::table& variables, toml::value<std::string>& text, bool stays_text,
                              UsesOfVariables& uses) {
  std::string expanded;
  std::string_view rest = text.get();
  for (size_t open = 0, close = 0; (open = rest.find("${")) != std::string_view::npos &&
                                   (close = rest.find('}', open)) != std::string_view::npos;) {
    const std::string name{rest.substr(open + 2, close - open - 2)};
    const toml::node& value = named(variables, name, text);
    uses[name].settings.push_back(&text);
    if (!stays_text && !value.is_string() && close - open + 1 == text.get().size()) return &value;
    expanded.append(rest.substr(0, open)).append(variable_text(value));
    if (expanded.size() > kLongestText)
      throw InputError(fmt::format("{}: with its variables this is too long; shorten it", origin_of(text)));
    rest.remove_prefix(close + 1);
  }
  text.get() = expanded.append(rest);
  return nullptr;
}

struct Commands {
  std::set<const toml::node*> for_shells;  // Which expand them.
  std::set<const toml::node*> arguments;   // A number there is text.
};

Commands commands_in(const toml::table& scenario) {
  Commands commands{{scenario["routing"]["controller"].node()}};
  const toml::array* const apps = scenario["apps"].as_array();
  if (apps == nullptr) return commands;
  for (const toml::node& entry : *apps) {
    const toml::node_view app{entry};
    commands.for_shells.insert(app["command"].node());
    commands.arguments.insert({app["args"].node(), app["user"].node()});
    if (const toml::array* const words = app["args"].as_array())
      for (const toml::node& word : *words) commands.arguments.insert(&word);
  }
  return commands;
}

// Returns what should replace `node`, if anything.
const toml::node* expand(const toml::table& variables, const Commands& commands, toml::node& node,
                         UsesOfVariables& uses) {
  const auto replace = [&](const toml::node& old, const toml::node& value, const auto& put) {
    const auto is_last_use = [&](const auto& use) { return use.second.settings.back() == &old; };
    const toml::node*& setting = std::ranges::find_if(uses, is_last_use)->second.settings.back();
    setting = &put(std::move(*copy_of_value(value).get("value")));
  };
  if (commands.for_shells.contains(&node)) return nullptr;
  if (auto* text = node.as_string())
    return expand_text(variables, *text, commands.arguments.contains(&node), uses);
  if (toml::array* list = node.as_array()) {
    for (auto entry = list->begin(); entry != list->end(); ++entry)
      if (const toml::node* value = expand(variables, commands, *entry, uses))
        replace(
            *entry,
            *value, [&](toml::node && copy) -> auto& { return *list->replace(entry, std::move(copy)); });
  } else if (toml::table* table = node.as_table()) {
    for (auto&& [key, entry] : *table)
      if (const toml::node* value = expand(variables, commands, entry, uses))
        replace(
            entry, *value, [&, &key = key ](toml::node && copy) -> auto& {
              return table->insert_or_assign(key, std::move(copy)).first->second;
            });
  }
  return nullptr;
}

// An empty command is no controller, and nor is one that only names an empty variable.
void give_to_controller(const toml::table& variables, std::string& command) {
  std::string exports;
  for (const auto& [name, value] : variables) {
    exports += export_command(name.str(), variable_text(value));
    if (trimmed(command) == fmt::format("${{{}}}", name.str()) && variable_text(value).empty())
      command.clear();
  }
  if (!trimmed(command).empty()) command.insert(0, exports);
}

void give_to_apps(const toml::table& variables, toml::array& apps) {
  for (toml::node& entry : apps) {
    toml::table* const app = entry.as_table();
    toml::table* const env =
        app == nullptr ? nullptr : app->emplace<toml::table>("env").first->second.as_table();
    if (env == nullptr) continue;  // read_apps refuses it.
    for (const auto& [name, value] : variables) env->insert(name, variable_text(value));
  }
}

}  // namespace

std::optional<toml::table> take_variables(toml::table& scenario) {
  toml::node* const given = scenario.get("variables");
  if (given == nullptr) return std::nullopt;
  if (!given->is_table() || given->as_table()->size() > kMostVariables) {
    throw InputError(fmt::format("{}: variables: write a table of at most {}, under the line [variables]",
                                 origin_of(*given), kMostVariables));
  }
  toml::table variables = std::move(*given->as_table());
  scenario.erase("variables");
  size_t bytes = 0;
  for (const auto& [name, value] : variables) {
    check_variable(name.str(), value);
    bytes += name.length() + variable_text(value).size();
    if (bytes > kMostBytes)
      throw InputError(
          fmt::format("{}: the variables pass {} bytes; shorten them", origin_of(value), kMostBytes));
  }
  return variables;
}

UsesOfVariables apply_variables(const toml::table& variables, toml::table& scenario) {
  UsesOfVariables uses;
  expand(variables, commands_in(scenario), scenario, uses);
  auto* const controller = scenario["routing"]["controller"].as_string();
  if (controller != nullptr) give_to_controller(variables, controller->get());
  toml::array* const apps = scenario["apps"].as_array();
  if (apps != nullptr && !variables.empty()) give_to_apps(variables, *apps);
  for (auto& [name, use] : uses) {
    if (const toml::node& value = *variables.get(name); is_typed(value)) use.typed_at = origin_of(value);
    use.goes_elsewhere =
        (controller != nullptr && !trimmed(controller->get()).empty()) || (apps != nullptr && !apps->empty());
  }
  return uses;
}

}  // namespace skein

#include "model/scenario/layers.hh"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <span>
#include <sstream>

#include "base/errors.hh"
#include "base/text.hh"
#include "base/toml_keys.hh"
#include "model/scenario/environment.hh"
#include "model/scenario/named_arms.hh"
#include "model/scenario/presets.hh"
#include "model/scenario/section.hh"
#include "model/scenario/suggest.hh"
#include "model/scenario/variables.hh"

namespace skein {
namespace {

constexpr std::string_view kSetPrefix = "--set ";
constexpr size_t kMostKeyParts = 8;

// Giving the first key in a higher layer withdraws the second from the layers below.
constexpr std::array<std::pair<std::string_view, std::string_view>, 30> kSupersedes{{
    {"pattern", "raan_spread"},
    {"rate", "up_rate"},
    {"rate", "down_rate"},
    {"jitter", "up_jitter"},
    {"jitter", "down_jitter"},
    {"queue", "up_queue"},
    {"queue", "down_queue"},
    {"access_jitter", "up_jitter"},
    {"access_jitter", "down_jitter"},
    {"loss", "up_loss"},
    {"loss", "down_loss"},
    {"loss", "loss_burst"},
    {"loss", "up_loss_burst"},
    {"loss", "down_loss_burst"},
    {"loss_burst", "up_loss_burst"},
    {"loss_burst", "down_loss_burst"},
    {"up_loss", "up_loss_burst"},
    {"down_loss", "down_loss_burst"},
    {"up_rate", "up_rate_max"},
    {"down_rate", "down_rate_max"},
    {"access_delay", "access_delay_max"},
    {"min_elevation", "max_range"},
    {"max_range", "min_elevation"},
    {"outage", "outage_max"},
    {"size", "sizes"},
    {"sizes", "size"},
    {"city", "lat"},
    {"city", "lon"},
    {"lat", "city"},
    {"lon", "city"},
}};

toml::table parse_toml(std::string_view text, const std::string& file_name) {
  refuse_overlong_keys(text, file_name);
  try {
    return toml::parse(text, file_name);
  } catch (const toml::parse_error& error) {
    throw InputError(
        fmt::format("{}:{}: this is not TOML: {}; check the quotes and brackets, and quote "
                    "every quantity, as in \"20 ms\"",
                    file_name, error.source().begin.line, error.description()));
  }
}

// Moves into `upper` whatever it does not already settle. Lists are joined, the lower first.
void lay_over(toml::table& upper, toml::table& lower) {
  for (const auto& [key, withdrawn] : kSupersedes) {
    if (upper.contains(key)) lower.erase(withdrawn);
  }
  for (auto&& [key, value] : lower) {
    toml::node* above = upper.get(key);
    if (above == nullptr) {
      upper.insert(key, std::move(value));
    } else if (above->is_table() && value.is_table()) {
      lay_over(*above->as_table(), *value.as_table());
    } else if (above->is_array() && value.is_array()) {
      toml::array& list = *above->as_array();
      auto position = list.cbegin();
      for (toml::node& entry : *value.as_array()) position = list.insert(position, std::move(entry)) + 1;
    }
  }
}

void lay_over_presets(toml::table& scenario, const std::optional<toml::table>& variables,
                      UsesOfVariables& uses) {
  if (!scenario.contains("presets")) return;
  toml::table request;
  request.insert("presets", std::move(*scenario.get("presets")));
  scenario.erase("presets");
  if (variables) uses = apply_variables(*variables, request);
  if (request["presets"].is_array() && request["presets"].as_array()->empty()) return;
  Section section{request, "", {"presets"}};
  const std::vector<std::string> names = section.texts("presets");
  for (auto name = names.rbegin(); name != names.rend(); ++name) {
    const std::optional<std::string_view> text = find_preset(*name, ".toml");
    if (!text) {
      section.refuse("presets", fmt::format("there is no preset {}; {}", excerpt(*name),
                                            suggest(*name, preset_names(".toml"))));
    }
    if (std::find(names.rbegin(), name, *name) != name) section.refuse("presets", "name each preset once");
    toml::table preset = parse_toml(*text, "preset " + *name);
    lay_over(scenario, preset);
  }
}

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (size_t end = 0; end != std::string_view::npos; text.remove_prefix(end + 1)) {
    end = text.find(separator);
    parts.push_back(trimmed(text.substr(0, end)));
  }
  return parts;
}

std::optional<toml::table> parse_if_toml(std::string_view typed, const std::string& origin) {
  if (line_of_overlong_key(typed)) return std::nullopt;
  try {
    toml::table parsed = toml::parse(fmt::format("value = {}", typed), origin);
    const bool has_comment = typed.find('#') != std::string_view::npos && !parsed["value"].is_string();
    if (parsed.size() == 1 && (!has_comment || typed.starts_with('[') || typed.starts_with('{')))
      return parsed;
  } catch (const toml::parse_error&) {  // It is not valid TOML, so it is taken as plain text.
  }
  return std::nullopt;
}

// A table whose one key, "value", holds what was typed: as TOML if it is that, else as text or a list of
// texts.
toml::table parse_typed(std::string_view typed, const std::string& origin) {
  if (std::optional<toml::table> parsed = parse_if_toml(typed, origin)) return std::move(*parsed);
  if (!typed.starts_with('[') || !typed.ends_with(']'))
    return parse_toml("value = " + toml_string(typed), origin);
  std::vector<std::string> entries;
  for (const auto entry : split(typed.substr(1, typed.size() - 2), ','))
    entries.push_back(toml_string(entry));
  return parse_toml(fmt::format("value = [{}]", fmt::join(entries, ", ")), origin);
}

// An entry of a list is chosen by its position or its name.
std::optional<size_t> position_in(const toml::array& list, std::string_view part, const std::string& origin) {
  size_t position = 0;
  const auto [rest, error] = std::from_chars(part.begin(), part.end(), position);
  const bool is_position = error == std::errc{} && rest == part.end() && position < list.size();
  for (size_t at = 0; at < list.size(); ++at) {
    if (toml::node_view{list[at]}["name"].value<std::string_view>() != part) continue;
    if (!is_position || at == position) return at;
    throw InputError(fmt::format(
        "{}: {} is both the name of one entry and the position of another; put a letter in that name", origin,
        part));
  }
  return is_position ? std::optional{position} : std::nullopt;
}

size_t require_position(const toml::array& list, std::string_view part, const std::string& origin) {
  if (const std::optional<size_t> position = position_in(list, part, origin)) return *position;
  Words names;
  for (const toml::node& entry : list)
    if (const auto name = toml::node_view{entry}["name"].value<std::string_view>()) names.push_back(*name);
  throw InputError(fmt::format("{}: the list has {} entries, and none is {}; give a position, from 0{}",
                               origin, list.size(), excerpt(part),
                               names.empty() ? "" : ", or a name: " + suggest(part, names)));
}

// The settings of one layer, none of which withdraws another.
using Layer = std::span<const std::string>;

bool is_of_layer(const toml::node& node, Layer layer) {
  const toml::source_path_ptr& origin = node.source().path;
  return is_typed(node) && std::ranges::count(layer, origin->substr(kSetPrefix.size())) > 0;
}

// A `_max` or `_burst` adds to its key, and does not hide it.
bool adds_to(std::string_view key, std::string_view other) {
  return other.ends_with("_max") || (other.ends_with("_burst") && !key.ends_with("_burst"));
}

// What adds to a key stays, in any layer, if it was typed.
bool withdraws(std::string_view key, std::string_view other, const toml::node& of_other, Layer layer) {
  return adds_to(key, other) ? !is_typed(of_other) : !is_of_layer(of_other, layer);
}

using KeyPath = std::vector<std::string>;

// Whether the table there has the user's own names, which are no alternatives to each other.
bool has_users_keys(std::span<const std::string> path) {
  return (path.size() == 1 && path[0] == "variables") ||
         (path.size() == 3 && path[0] == "apps" && path[2] == "env");
}

// As $NAME or ${NAME}. It is then no slip, though the scenario gives it no value.
bool names_variable(const toml::table& scenario, const std::string& name) {
  const std::string text = (std::ostringstream{} << scenario).str();
  for (const std::string& use : {"$" + name, "${" + name}) {
    for (size_t at = 0; (at = text.find(use, at)) != std::string_view::npos;) {
      at += use.size();
      if (at == text.size() || (std::isalnum(static_cast<unsigned char>(text[at])) == 0 && text[at] != '_'))
        return true;
    }
  }
  return false;
}

// One KEY=VALUE. A table for a value means the same as each of its keys given by itself.
class Assignment {
 public:
  Assignment(const std::string& set, Layer layer)
      : origin_(fmt::format("{}{}", kSetPrefix, set)), layer_(layer) {
    const size_t equals = set.find('=');
    if (equals == std::string::npos) refuse_form();
    path_ = extended({}, set.substr(0, equals));
    value_ = trimmed(std::string_view{set}.substr(equals + 1));
  }

  // These decide what lies below the file.
  bool precedes_presets() const { return path_[0] == "presets" || path_[0] == "variables"; }

  void apply(toml::table& scenario) const {
    toml::table typed = parse_typed(value_, origin_);
    // Only a variable that is text keeps its spelling: 1e3 for a number is 1000.
    if (path_.size() == 2 && path_[0] == "variables" && scenario["variables"][path_[1]].is_number() &&
        typed["value"].is_number()) {
      const std::string plain = variable_text(*toml::table{typed}.get("value"));
      typed = parse_typed(plain, fmt::format("{}variables.{}={}", kSetPrefix, path_[1], plain));
    }
    put(scenario, path_, *typed.get("value"));
  }

 private:
  [[noreturn]] void refuse_form() const {
    throw InputError(fmt::format("{}: write KEY=VALUE, like handover.policy=sticky", origin_));
  }

  KeyPath extended(KeyPath path, std::string key) const {
    std::erase(key, ']');  // traffic[0].rate is traffic.0.rate.
    std::ranges::replace(key, '[', '.');
    for (const std::string_view part : split(key, '.')) path.emplace_back(part);
    if (path.size() > kMostKeyParts || std::ranges::count(path, "") > 0) refuse_form();
    return path;
  }

  toml::table new_table() const { return std::move(*parse_typed("{}", origin_)["value"].as_table()); }

  // What `part` names in `outer`. A key that is missing becomes an empty table.
  toml::node& enter(toml::node& outer, const std::string& part) const {
    if (toml::array* list = outer.as_array()) return (*list)[require_position(*list, part, origin_)];
    if (toml::table* table = outer.as_table()) return table->insert(part, new_table()).first->second;
    throw InputError(fmt::format(
        "{0}: nothing lies within that setting; remove .{1}, or replace it with a table like {{ {1} = ... }}",
        origin_, part));
  }

  void replace(toml::node& outer, const std::string& part, toml::node&& value) const {
    if (toml::array* list = outer.as_array()) {
      const auto position = static_cast<ptrdiff_t>(require_position(*list, part, origin_));
      list->replace(list->cbegin() + position, std::move(value));
    } else {
      outer.as_table()->insert_or_assign(part, std::move(value));
    }
  }

  void withdraw_alternatives(toml::table& table, std::string_view key) const {
    for (const auto& [given, other] : kSupersedes) {
      if (given == key && table.contains(other) && withdraws(key, other, *table.get(other), layer_))
        table.erase(other);
    }
  }

  // A list does if one of them names an entry.
  bool takes_keys(const toml::node& old, const toml::table& keys) const {
    if (!old.is_array()) return old.is_table();
    return std::any_of(keys.begin(), keys.end(), [&](const auto& entry) {
      return position_in(*old.as_array(), extended({}, std::string{entry.first.str()})[0], origin_)
          .has_value();
    });
  }

  void put(toml::table& scenario, const KeyPath& path, toml::node& value) const {
    if (path.size() > 1 && path[0] == "variables" && !scenario["variables"][path[1]] &&
        !names_variable(scenario, path[1]))
      throw InputError(
          fmt::format("{}: the scenario has no such variable; add it under [variables]", origin_));
    const auto way = std::span{path}.first(path.size() - 1);
    toml::node* outer = &scenario;
    for (const std::string& part : way) outer = &enter(*outer, part);
    if (outer->is_table() && !has_users_keys(way)) withdraw_alternatives(*outer->as_table(), path.back());
    const toml::node& old = enter(*outer, path.back());
    toml::table* const keys = value.as_table();
    if (keys == nullptr) return replace(*outer, path.back(), std::move(value));
    if (!takes_keys(old, *keys)) replace(*outer, path.back(), new_table());
    for (auto&& [key, inner] : *keys) put(scenario, extended(path, std::string{key.str()}), inner);
  }

  std::string origin_;
  Layer layer_;
  KeyPath path_;
  std::string value_;
};

}  // namespace

toml::table stack_layers(std::string_view text, const std::string& file_name,
                         const std::vector<std::string>& sets, const std::vector<std::string>& varied,
                         std::string_view arm, UsesOfVariables* uses) {
  toml::table scenario = parse_toml(text, file_name);
  const std::vector<std::string> of_arm = choose_arm(scenario, arm);
  std::vector<Assignment> assignments;
  for (const Layer layer : {Layer{sets}, Layer{of_arm}, Layer{varied}})
    for (const std::string& set : layer) assignments.emplace_back(set, layer);

  for (const Assignment& assignment : assignments)
    if (assignment.precedes_presets()) assignment.apply(scenario);
  const std::optional<toml::table> variables = take_variables(scenario);
  UsesOfVariables in_presets;
  lay_over_presets(scenario, variables, in_presets);
  for (const Assignment& assignment : assignments)
    if (!assignment.precedes_presets()) assignment.apply(scenario);
  UsesOfVariables in_settings = variables ? apply_variables(*variables, scenario) : UsesOfVariables{};
  for (auto& [name, use] : in_settings) use.goes_elsewhere |= in_presets.contains(name);
  if (uses != nullptr) *uses = std::move(in_settings);
  return scenario;
}

std::vector<std::string> arms_in(std::string_view text, const std::string& file_name) {
  return names_of_arms(parse_toml(text, file_name));
}

bool settles(const toml::table& table, std::string_view key) {
  int directions = 0;
  for (const auto& [given, other] : kSupersedes) {
    if (other == key && table.contains(given)) return true;
    const bool is_direction = other.starts_with("up_") || other.starts_with("down_");
    if (given == key && is_direction && !adds_to(key, other) && table.contains(other)) ++directions;
  }
  return table.contains(key) || directions == 2;
}

bool is_typed(const toml::node& node) {
  return node.source().path && node.source().path->starts_with(kSetPrefix);
}

std::optional<std::string> typed_value(const toml::node& node) {
  if (!is_typed(node)) return std::nullopt;
  const std::string_view origin = *node.source().path, typed = trimmed(origin.substr(origin.find('=') + 1));
  const bool is_inner = !node.is_array() && !node.is_table() && typed.find_first_of("[{") == 0;
  return is_inner ? std::nullopt : std::optional{std::string{typed}};
}

std::optional<std::string> bare_word(const toml::node& node) {
  const std::optional<std::string> typed = typed_value(node);
  return typed && !node.is_string() && typed->find_first_of("[{") != 0 ? typed : std::nullopt;
}

toml::table copy_of_value(const toml::node& node) {
  const std::optional<std::string> typed = bare_word(node);
  if (typed) return parse_typed(*typed, *node.source().path);
  toml::table copy;
  copy.insert("value", node);
  return copy;
}

}  // namespace skein

#include "model/scenario/layers.hh"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <span>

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
constexpr std::array<std::pair<std::string_view, std::string_view>, 26> kSupersedes{{
    {"pattern", "raan_spread"},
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

void lay_over_presets(toml::table& scenario) {
  if (!scenario.contains("presets")) return;
  toml::table request;
  request.insert("presets", std::move(*scenario.get("presets")));
  scenario.erase("presets");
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
size_t position_in(const toml::array& list, std::string_view part, const std::string& origin) {
  size_t position = 0;
  const auto [rest, error] = std::from_chars(part.begin(), part.end(), position);
  const bool is_position = error == std::errc{} && rest == part.end() && position < list.size();
  Words names;
  for (size_t at = 0; at < list.size(); ++at) {
    const auto name = toml::node_view{list[at]}["name"].value<std::string_view>();
    if (name == part && is_position && at != position) {
      throw InputError(fmt::format(
          "{}: {} is both the name of one entry and the position of another; put a letter in that name",
          origin, part));
    }
    if (name == part) return at;
    if (name) names.push_back(*name);
  }
  if (is_position) return position;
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

// A `_max` or `_burst` adds to its key, and does not hide it, so one that was typed stays in any layer.
bool withdraws(std::string_view key, std::string_view other, const toml::node& of_other, Layer layer) {
  const bool adds = other.ends_with("_max") || (other.ends_with("_burst") && !key.ends_with("_burst"));
  return adds ? !is_typed(of_other) : !is_of_layer(of_other, layer);
}

// Whose keys a table has. The user's own names are no alternatives to each other.
enum class Keys : uint8_t { kSkeins, kUsers };

Keys keys_under(std::string_view key) {
  return key == "variables" || key == "env" ? Keys::kUsers : Keys::kSkeins;
}

void assign(toml::table& table, Keys keys, std::string_view key, toml::node&& value, Layer layer);

// False, with nothing changed, unless both are tables.
bool merge_into(toml::node* old, Keys keys, toml::node& value, Layer layer) {
  if (old == nullptr || !old->is_table() || !value.is_table()) return false;
  for (auto&& [key, inner] : *value.as_table()) assign(*old->as_table(), keys, key, std::move(inner), layer);
  return true;
}

void assign(toml::table& table, Keys keys, std::string_view key, toml::node&& value, Layer layer) {
  for (const auto& [given, other] : kSupersedes) {
    if (keys == Keys::kSkeins && given == key && table.contains(other) &&
        withdraws(key, other, *table.get(other), layer))
      table.erase(other);
  }
  if (!merge_into(table.get(key), keys_under(key), value, layer))
    table.insert_or_assign(key, std::move(value));
}

void apply_set(toml::table& scenario, const std::string& set, Layer layer) {
  const std::string origin = fmt::format("{}{}", kSetPrefix, set);
  const size_t equals = set.find('=');
  std::string key = set.substr(0, equals);
  std::erase(key, ']');  // traffic[0].rate is traffic.0.rate.
  std::replace(key.begin(), key.end(), '[', '.');
  const Words parts = split(key, '.');
  if (equals == std::string::npos || parts.size() > kMostKeyParts ||
      std::count(parts.begin(), parts.end(), "")) {
    throw InputError(fmt::format("{}: write KEY=VALUE, like handover.policy=sticky", origin));
  }
  if (parts.size() > 1 && parts[0] == "variables" && !scenario["variables"][parts[1]])
    throw InputError(fmt::format("{}: the scenario has no such variable; add it under [variables]", origin));
  toml::table typed = parse_typed(trimmed(std::string_view{set}.substr(equals + 1)), origin);
  // Only a variable that is text keeps its spelling: 1e3 for a number is 1000.
  if (parts.size() == 2 && parts[0] == "variables" && scenario["variables"][parts[1]].is_number() &&
      typed["value"].is_number()) {
    const std::string plain = variable_text(*toml::table{typed}.get("value"));
    typed = parse_typed(plain, fmt::format("{}{}={}", kSetPrefix, key, plain));
  }
  toml::node* node = &scenario;
  Keys keys = Keys::kSkeins;
  for (const std::string_view& part : parts) {
    const bool is_last = &part == &parts.back();
    if (toml::array* list = node->as_array()) {
      const size_t position = position_in(*list, part, origin);
      if (is_last && !merge_into(list->get(position), keys, *typed.get("value"), layer))
        list->replace(list->cbegin() + static_cast<ptrdiff_t>(position), std::move(*typed.get("value")));
      node = list->get(position);
    } else if (toml::table* table = node->as_table()) {
      if (is_last) assign(*table, keys, part, std::move(*typed.get("value")), layer);
      if (!table->contains(part)) table->insert(part, std::move(*parse_typed("{}", origin).get("value")));
      node = table->get(part);
      keys = keys_under(part);
    } else {
      throw InputError(fmt::format("{}: nothing lies within that setting; remove .{}", origin, part));
    }
  }
}

}  // namespace

toml::table stack_layers(std::string_view text, const std::string& file_name,
                         const std::vector<std::string>& sets, const std::vector<std::string>& varied,
                         std::string_view arm) {
  toml::table scenario = parse_toml(text, file_name);
  const std::vector<std::string> of_arm = choose_arm(scenario, arm);
  const auto apply_layers = [&](bool of_presets) {
    for (const Layer layer : {Layer{sets}, Layer{of_arm}, Layer{varied}}) {
      for (const std::string& set : layer) {
        if (set.starts_with("presets") == of_presets) apply_set(scenario, set, layer);
      }
    }
  };
  apply_layers(true);
  lay_over_presets(scenario);
  apply_layers(false);
  expand_variables(scenario);
  return scenario;
}

std::vector<std::string> arms_in(std::string_view text, const std::string& file_name) {
  return names_of_arms(parse_toml(text, file_name));
}

bool is_typed(const toml::node& node) {
  return node.source().path && node.source().path->starts_with(kSetPrefix);
}

std::optional<std::string> typed_value(const toml::node& node) {
  if (!is_typed(node)) return std::nullopt;
  const std::string_view origin = *node.source().path;
  return std::string{trimmed(origin.substr(origin.find('=') + 1))};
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

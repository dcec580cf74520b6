#include "model/scenario/section.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/date_time.hh"
#include "model/scenario/layers.hh"
#include "model/scenario/suggest.hh"

namespace skein {
namespace {

std::optional<double> number_in(const toml::node& node) {
  if (const auto* whole = node.as_integer()) return static_cast<double>(whole->get());
  if (const auto* real = node.as_floating_point()) return real->get();
  return std::nullopt;
}

// A string or a number as TOML. The library would write 35.69 as 35.689999999999998.
std::string scalar_toml(const toml::node& node) {
  if (const auto* text = node.as_string()) return toml_string(text->get());
  if (const auto* whole = node.as_integer()) return fmt::to_string(whole->get());
  const double value = node.value_or(0.0);
  const std::string digits = fmt::to_string(value);
  return digits.find_first_of(".en") == std::string::npos ? digits + ".0" : digits;
}

std::string shown(const toml::node& node) {
  if (const auto* text = node.as_string()) return excerpt(text->get());
  if (node.is_number()) return scalar_toml(node);
  std::ostringstream type;
  type << "this " << node.type();
  return type.str();
}

// Only zero, angles and shares may go without a unit.
std::optional<Quantity> quantity_in(const toml::node& node, Dimension wanted) {
  std::optional<double> bare = number_in(node);
  if (const auto* text = node.as_string()) {
    bare = parse_number(trimmed(text->get()));
    if (!bare) return parse_quantity(text->get());
  }
  if (!bare || (*bare != 0 && wanted != Dimension::kAngle && wanted != Dimension::kFraction)) return {};
  return Quantity{*bare, wanted};
}

std::string remedy_for_key(std::string_view key, const Words& keys) {
  const auto takes = [&](std::string_view word) { return std::ranges::count(keys, word) > 0; };
  // TOML gives a key to the last [table] above it, however many blank lines are between.
  if (std::ranges::count(Words{"format", "seed", "duration", "grace", "on_host_loss", "host_timeout",
                               "presets", "shells", "gateways", "pops", "terminals", "endpoints", "apps",
                               "traffic", "events", "tolerance", "checks", "arms", "end_with"},
                         key) > 0)
    return "it belongs at the top of the file, above the first [table]";
  if (key == "rate" && takes("up_rate")) return "a terminal has up_rate and down_rate";
  return suggest(key, keys);
}

double bound(std::string_view text) { return parse_quantity(text).value().value; }

}  // namespace

std::string origin_of(const toml::node& node) {
  const toml::source_region& source = node.source();
  if (!source.path) return {};
  if (!is_typed(node)) return fmt::format("{}:{}", *source.path, source.begin.line);
  // One --set may hold a list of any length, and each of its entries keeps its origin.
  constexpr size_t kLongestTyped = 200;
  if (source.path->size() <= kLongestTyped) return *source.path;
  return source.path->substr(0, source.path->find_last_of(",= ", kLongestTyped) + 1) + "...";
}

std::string toml_string(std::string_view text) {
  const toml::value<std::string> value{text};
  std::ostringstream out;
  out << toml::toml_formatter{value, toml::format_flags::allow_unicode_strings};
  return out.str();
}

Section::Section(const toml::table& table, std::string label, const Words& keys)
    : table_(table), label_(std::move(label)) {
  for (const auto& [key, value] : table) {
    if (std::find(keys.begin(), keys.end(), key.str()) != keys.end()) continue;
    const std::string place = origin_of(value);
    throw InputError(fmt::format("{}: unknown key {}{}{}; {}", place.empty() ? "--set" : place,
                                 excerpt(key.str()), label_.empty() ? "" : " in ", label_,
                                 remedy_for_key(key.str(), keys)));
  }
}

Section& Section::adopt(const toml::table& table, std::string_view key, const Words& keys,
                        std::optional<size_t> index) {
  Section& inner =
      inner_.emplace_back(table, index ? fmt::format("{}.{}", path_of(key), *index) : path_of(key), keys);
  inner.path_ = path_.empty() ? std::string{key} : fmt::format("{}.{}", path_, key);
  inner.listed_ = index.has_value();
  inner.outer_origin_ = origin(key);
  return inner;
}

Section& Section::table(std::string_view key, const Words& keys) {
  static const toml::table empty;
  const toml::table* found = has(key) ? table_.get_as<toml::table>(key) : &empty;
  if (found == nullptr) refuse(key, fmt::format("this must be a table; start it with the line [{}]", key));
  resolve(key, {});
  return adopt(*found, key, keys, {});
}

std::vector<Section*> Section::tables(std::string_view key, const Words& keys, size_t most) {
  if (!has(key)) return {};
  const toml::array* list = table_.get_as<toml::array>(key);
  if (list == nullptr || !(list->empty() || list->is_array_of_tables())) {
    refuse(key,
           fmt::format("this must be a list of tables; write {0} = [{{ ... }}], or start each with [[{0}]]",
                       key));
  }
  if (list->size() > most)
    refuse(key, fmt::format("{} entries pass the limit of {}; use fewer", list->size(), most));
  resolve(key, {});
  std::vector<Section*> entries;
  for (const toml::node& entry : *list)
    entries.push_back(&adopt(*entry.as_table(), key, keys, entries.size()));
  return entries;
}

std::string Section::path_of(std::string_view key) const {
  return label_.empty() ? std::string{key} : fmt::format("{}.{}", label_, key);
}

bool Section::is_typed(std::string_view key) const { return has(key) && skein::is_typed(*table_.get(key)); }

bool Section::hides(std::string_view key) const { return settles(table_, key); }

std::string Section::origin(std::string_view key) const {
  std::string place = has(key) ? origin_of(*table_.get(key)) : "";
  if (place.empty()) place = origin_of(table_);
  return place.empty() ? outer_origin_ : place;
}

std::string Section::about(std::string_view key, std::string_view problem) const {
  return fmt::format("{}: {}: {}", origin(key), path_of(key), problem);
}

void Section::refuse(std::string_view key, std::string_view problem) const {
  throw InputError(about(key, problem));
}

void Section::forbid(const Words& keys, std::string_view problem) const {
  for (const std::string_view key : keys) {
    if (has(key)) refuse(key, problem);
  }
}

const toml::node& Section::required(std::string_view key, std::string_view form) const {
  if (!has(key)) refuse(key, fmt::format("this is missing; add it, as {}", form));
  return *table_.get(key);
}

std::string Section::text(std::string_view key, std::optional<std::string_view> fallback) {
  std::optional<std::string> value{fallback};
  if (has(key) || !fallback) {
    const toml::node& node = required(key, "text in quotes");
    value = node.is_string() ? node.value<std::string>() : typed_value(node);
    if (!value) refuse(key, fmt::format("{} is not text; put it in quotes", shown(node)));
  }
  if (value->find('\0') != std::string::npos) refuse(key, "text cannot hold \\u0000; remove it");
  resolve(key, toml_string(*value));
  return *value;
}

std::vector<std::string> Section::texts(std::string_view key, bool may_be_none) {
  const toml::array* list = required(key, "a name or a list of names").as_array();
  if (list == nullptr) return {text(key)};
  if (!list->is_homogeneous(toml::node_type::string) && !(may_be_none && list->empty()))
    refuse(key,
           may_be_none ? "write each of these in quotes" : "this list needs one or more names, in quotes");
  std::vector<std::string> values, written;
  for (const toml::node& node : *list) {
    values.push_back(node.as_string()->get());
    written.push_back(scalar_toml(node));
  }
  resolve(key, fmt::format("[{}]", fmt::join(written, ", ")));
  return values;
}

size_t Section::choice(std::string_view key, const Words& words) {
  const std::string word = text(key, words.front());
  const auto found = std::find(words.begin(), words.end(), word);
  if (found == words.end())
    refuse(key, fmt::format("{} is unknown; {}", excerpt(word), suggest(word, words)));
  return static_cast<size_t>(found - words.begin());
}

bool Section::flag(std::string_view key, bool fallback) {
  if (has(key) && !table_[key].is_boolean()) refuse(key, "write true or false, without quotes");
  const bool value = table_[key].value_or(fallback);
  resolve(key, fmt::to_string(value));
  return value;
}

int64_t Section::integer(std::string_view key, int64_t least, int64_t most, std::optional<int64_t> fallback) {
  std::optional<int64_t> value = fallback;
  if (has(key) || !fallback) {
    const std::string form = fmt::format("a whole number from {} to {}", least, most);
    const toml::node& node = required(key, form);
    value = node.value_exact<int64_t>();
    const double real = node.value_exact<double>().value_or(0.5);
    if (std::abs(real) < 0x1p53 && real == std::floor(real)) value = static_cast<int64_t>(real);
    if (!value || *value < least || *value > most) {
      refuse(key, fmt::format("{} will not do; write {}", shown(node), form));
    }
  }
  resolve(key, fmt::to_string(*value));
  return *value;
}

double Section::number(std::string_view key, double least, double most, std::optional<double> fallback) {
  const toml::value<double> standard{fallback.value_or(0)};
  const std::string form = fmt::format("a number from {} to {}", least, most);
  const toml::node& node = has(key) || !fallback ? required(key, form) : standard;
  const std::optional<double> value = number_in(node);
  if (!value || !(*value >= least && *value <= most)) {
    refuse(key, fmt::format("{} will not do; write {}", shown(node), form));
  }
  resolve(key, scalar_toml(node));
  return *value;
}

OrbitTime Section::date_time(std::string_view key, OrbitTime fallback) {
  const std::optional<OrbitTime> value = has(key) ? orbit_time_in(*table_.get(key)) : fallback;
  if (!value)
    refuse(key, "write a date and time from 1957 to 2200, like 2026-01-01T00:00:00Z, without quotes");
  resolve(key, format_date_time(*value));
  return *value;
}

Quantity Section::checked(std::string_view key, const toml::node& node,
                          const std::vector<Range>& ranges) const {
  const std::optional<Quantity> found = quantity_in(node, ranges.front().dimension);
  Words forms;
  for (const Range& range : ranges) {
    forms.push_back(how_to_write(range.dimension));
    if (!found || found->dimension != range.dimension) continue;
    if (found->value >= bound(range.least) && found->value <= bound(range.most)) return *found;
    refuse(key,
           fmt::format("{} is out of range; choose from {} to {}", shown(node), range.least, range.most));
  }
  const bool is_bare = node.is_number() || parse_number(node.value_or(std::string_view{}));
  refuse(key, fmt::format("{} {}; write {}", shown(node), is_bare ? "needs a unit" : "will not do",
                          fmt::join(forms, ", or ")));
}

Quantity Section::any_quantity(std::string_view key, const std::vector<Range>& ranges,
                               std::string_view fallback) {
  const toml::value<std::string> standard{fallback};
  const toml::node& node =
      has(key) || fallback.empty() ? required(key, how_to_write(ranges.front().dimension)) : standard;
  const Quantity value = checked(key, node, ranges);
  resolve(key, scalar_toml(node));
  return value;
}

double Section::quantity(std::string_view key, const Range& range, std::string_view fallback) {
  return any_quantity(key, {range}, fallback).value;
}

std::optional<double> Section::optional_quantity(std::string_view key, const Range& range) {
  return has(key) ? std::optional{quantity(key, range)} : std::nullopt;
}

Nanos Section::time(std::string_view key, const Range& range, std::string_view fallback) {
  return Nanos{std::llround(quantity(key, range, fallback))};
}

std::pair<double, double> Section::interval(std::string_view key, const Range& range) {
  const std::string form =
      fmt::format(R"(the least and the greatest, like ["{}", "{}"])", range.least, range.most);
  const auto [least, most] = two_ends(key, range, form);
  if (least > most) refuse(key, "the ends are the wrong way round; put the lesser first");
  return {least, most};
}

std::pair<double, double> Section::two_ends(std::string_view key, const Range& range, std::string_view form) {
  const toml::array* ends = required(key, form).as_array();
  if (ends == nullptr || ends->size() != 2) refuse(key, fmt::format("write {}", form));
  const double first = checked(key, ends->front(), {range}).value;
  const double second = checked(key, ends->back(), {range}).value;
  resolve(key, fmt::format("[{}, {}]", scalar_toml(ends->front()), scalar_toml(ends->back())));
  return {first, second};
}

void Section::resolve(std::string_view key, std::string value) {
  std::erase_if(resolved_, [&](const auto& setting) { return setting.first == key; });
  resolved_.emplace_back(key, std::move(value));
}

void Section::for_unread_keys(const std::function<void(const Section&, std::string_view)>& visit) const {
  for (const auto& [key, value] : table_) {
    if (std::ranges::count(resolved_, key.str(), &std::pair<std::string, std::string>::first) == 0)
      visit(*this, key.str());
  }
  for (const Section& inner : inner_) inner.for_unread_keys(visit);
}

std::string Section::resolved() const {
  std::string out;
  if (!path_.empty()) out = listed_ ? fmt::format("\n[[{}]]\n", path_) : fmt::format("\n[{}]\n", path_);
  for (const auto& [key, value] : resolved_)
    if (!value.empty()) out += fmt::format("{} = {}\n", key, value);
  for (const Section& inner : inner_) out += inner.resolved();
  return out;
}

}  // namespace skein

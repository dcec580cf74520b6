#pragma once

#include <toml++/toml.h>

#include <functional>
#include <list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hh"
#include "model/scenario/units.hh"

namespace skein {

using Words = std::vector<std::string_view>;

// What a setting measures, and its least and greatest values as a user would write them.
struct Range {
  Dimension dimension;
  std::string_view least, most;
};

// "FILE:LINE", or the --set that gave the value.
std::string origin_of(const toml::node& node);
// A TOML string.
std::string toml_string(std::string_view text);

// One table of a scenario. Each reader checks a value, throwing InputError with its place and a remedy, and
// notes it for the resolved scenario. Without a fallback, the key is required.
class Section {
 public:
  // Refuses any key that is not one of `keys`. `table` must outlive this.
  Section(const toml::table& table, std::string label, const Words& keys);

  // Both live as long as this does. A missing table is an empty one.
  Section& table(std::string_view key, const Words& keys);
  std::vector<Section*> tables(std::string_view key, const Words& keys, size_t most);
  // A table whose keys are the user's own, or null. The caller resolves it.
  const toml::table* free_table(std::string_view key) const {
    if (has(key) && !table_[key].is_table()) refuse(key, R"(write a table, like { NAME = "value" })");
    return table_[key].as_table();
  }

  bool has(std::string_view key) const { return table_.contains(key); }
  bool is_number(std::string_view key) const { return table_[key].is_number(); }
  bool is_list(std::string_view key) const { return table_[key].is_array(); }
  bool has_text(std::string_view key) const { return table_[key].is_string(); }
  // It must have the key.
  const toml::node& value(std::string_view key) const { return *table_.get(key); }
  // Whether --set, an arm or --vary gave it.
  bool is_typed(std::string_view key) const;
  // Whether this leaves no effect to a `key` that it would inherit.
  bool hides(std::string_view key) const;
  // The place of `key`, or of this table if it has no such key.
  std::string origin(std::string_view key) const;
  // "PLACE: KEY: problem".
  std::string about(std::string_view key, std::string_view problem) const;
  [[noreturn]] void refuse(std::string_view key, std::string_view problem) const;
  void forbid(const Words& keys, std::string_view problem) const;

  std::string text(std::string_view key, std::optional<std::string_view> fallback = {});
  // One string, or a list of at least one.
  std::vector<std::string> texts(std::string_view key, bool may_be_none = false);
  // The position in `words`. The first is the default.
  size_t choice(std::string_view key, const Words& words);
  bool flag(std::string_view key, bool fallback);
  int64_t integer(std::string_view key, int64_t least, int64_t most, std::optional<int64_t> fallback = {});
  double number(std::string_view key, double least, double most, std::optional<double> fallback = {});
  OrbitTime date_time(std::string_view key, OrbitTime fallback);

  double quantity(std::string_view key, const Range& range, std::string_view fallback = {});
  // In whichever of `ranges` its unit belongs to.
  Quantity any_quantity(std::string_view key, const std::vector<Range>& ranges,
                        std::string_view fallback = {});
  std::optional<double> optional_quantity(std::string_view key, const Range& range);
  Nanos time(std::string_view key, const Range& range, std::string_view fallback = {});
  // A list of the least and the greatest.
  std::pair<double, double> interval(std::string_view key, const Range& range);
  // A list of two, in any order. `form` says how to write it.
  std::pair<double, double> two_ends(std::string_view key, const Range& range, std::string_view form);

  // Changes what the resolved scenario says of `key`. `value` is TOML; an empty one leaves the key out.
  void resolve(std::string_view key, std::string value);
  // Here and in the tables within.
  void for_unread_keys(const std::function<void(const Section&, std::string_view key)>& visit) const;
  // Every value that was read or defaulted, here and in the tables within, as TOML.
  std::string resolved() const;

 private:
  const toml::node& required(std::string_view key, std::string_view form) const;
  std::string path_of(std::string_view key) const;
  Quantity checked(std::string_view key, const toml::node& node, const std::vector<Range>& ranges) const;
  Section& adopt(const toml::table& table, std::string_view key, const Words& keys,
                 std::optional<size_t> index);

  const toml::table& table_;
  std::string label_;    // As --set names it: traffic.0.sizes.1
  std::string path_;     // As a TOML heading names it: traffic.sizes
  bool listed_ = false;  // An entry of an array of tables.
  std::string outer_origin_;
  std::vector<std::pair<std::string, std::string>> resolved_;
  std::list<Section> inner_;
};

}  // namespace skein

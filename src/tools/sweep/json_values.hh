#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <string_view>

namespace skein {

// The keys and positions that lead to a value from the outermost one.
using JsonPath = std::span<const std::string>;

struct JsonListener {
  // For every value as it ends, at any depth. One whose key came before in its object comes here too, and
  // that object then has a word in place of both.
  std::function<void(JsonPath, const nlohmann::json&)> on_value;
  // Unless this throws, on_value gets what can be made out of the damaged value's members, and reading goes
  // on.
  std::function<void(std::string_view problem)> on_damage;
};

// Reads one JSON value, or several in a row. Python's NaN is null, and its infinities are text.
void read_json_values(std::string_view text, const JsonListener& listener);

}  // namespace skein

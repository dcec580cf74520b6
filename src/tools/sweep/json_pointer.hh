#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace skein {

// A pointer of RFC 6901, in which the step * takes every entry of a list or an object. Each of those is a
// row, and with no * the value from which it starts is one.
class RowPointer {
 public:
  // Gets null for a row that lacks the value.
  using Take = std::function<void(const nlohmann::json*)>;

  explicit RowPointer(std::string_view text);
  // A key as a pointer writes it, with its slash.
  static std::string step_to(std::string_view key);

  // Its steps but for *, between dots.
  std::string name() const;
  bool leads_to(std::span<const std::string> path) const;
  // Passes over each row that has one of `skip` as a text or as a key that is set, outside the rows within
  // it. A line of JSON Lines is a row too.
  void follow(const nlohmann::json& start, bool is_line, std::span<const std::string> skip,
              const Take& take) const;

 private:
  std::vector<std::string> steps_;
};

// Whether it is more than null, false, 0 or empty.
bool is_set_value(const nlohmann::json& value);

}  // namespace skein

#include "tools/sweep/json_pointer.hh"

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include "tools/sweep/series.hh"

namespace skein {
namespace {

bool is_listed_text(std::string_view text, std::span<const std::string> texts) {
  return !text.empty() && std::ranges::count(texts, text) > 0;
}

bool holds_any(const nlohmann::json& row, std::span<const std::string> texts) {
  if (row.is_string()) return is_listed_text(row.get_ref<const std::string&>(), texts);
  if (texts.empty() || !row.is_object()) return false;
  return std::ranges::any_of(row.get_ref<const nlohmann::json::object_t&>(), [&](const auto& member) {
    return (is_listed_text(member.first, texts) && is_set_value(member.second)) ||
           holds_any(member.second, texts);
  });
}

const nlohmann::json* value_at(const nlohmann::json& value, const std::string& step) {
  if (value.is_object()) {
    const auto member = value.find(step);
    return member == value.end() ? nullptr : &*member;
  }
  size_t index = 0;
  const auto [end, error] = std::from_chars(step.data(), step.data() + step.size(), index);
  const bool is_index = error == std::errc{} && end == step.data() + step.size();
  return value.is_array() && is_index && index < value.size() ? &value[index] : nullptr;
}

void follow_steps(const nlohmann::json& row, std::span<const std::string> steps,
                  std::span<const std::string> skip, const RowPointer::Take& take) {
  const nlohmann::json* value = &row;
  for (; value != nullptr && !steps.empty(); steps = steps.subspan(1)) {
    if (steps.front() == "*" && value->is_structured() && !value->contains("*")) {
      for (auto entry = value->begin(); entry != value->end(); ++entry) {
        if (holds_any(*entry, skip) || (value->is_object() && is_listed_text(entry.key(), skip))) continue;
        follow_steps(*entry, steps.subspan(1), skip, take);
      }
      return;
    }
    value = value_at(*value, steps.front());
  }
  take(value);
}

}  // namespace

bool is_set_value(const nlohmann::json& value) {
  if (value.is_string()) return is_set_field(value.get_ref<const std::string&>());
  // Go and JavaScript write an error as {}.
  return value.is_object() || (!value.empty() && value != false && value != 0);
}

RowPointer::RowPointer(std::string_view text) {
  for (size_t at = 0; at < text.size(); ++at) {
    if (text[at] == '/' || steps_.empty()) {
      steps_.emplace_back();
    } else if (text[at] == '~' && at + 1 < text.size()) {
      steps_.back() += text[++at] == '0' ? '~' : '/';
    } else {
      steps_.back() += text[at];
    }
  }
}

std::string RowPointer::step_to(std::string_view key) {
  std::string step = "/";
  for (const char letter : key) step += letter == '~' ? "~0" : letter == '/' ? "~1" : std::string(1, letter);
  return step;
}

std::string RowPointer::name() const {
  std::string name;
  for (const std::string& step : steps_) {
    if (step != "*") name += (name.empty() ? "" : ".") + step;
  }
  return name;
}

void RowPointer::follow(const nlohmann::json& start, std::span<const std::string> skip,
                        const Take& take) const {
  // With a *, the rows are further in, and the start may hold a key such as "total" beside them.
  const bool is_row = std::ranges::count(steps_, "*") == 0;
  if (!is_row || !holds_any(start, skip)) follow_steps(start, steps_, skip, take);
}

}  // namespace skein

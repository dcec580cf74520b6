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

// A row that has the rows `inner` may have other such rows, with their totals. So below its own keys only
// labels count: texts, and keys that are true or have a text.
bool holds_any(const nlohmann::json& row, const nlohmann::json* inner, std::span<const std::string> texts,
               bool only_labels = false) {
  if (row.is_string()) return is_listed_text(row.get_ref<const std::string&>(), texts);
  if (texts.empty() || !row.is_structured() || &row == inner) return false;
  for (auto entry = row.begin(); entry != row.end(); ++entry) {
    if (only_labels && row.is_array() && entry->is_structured()) continue;
    if (row.is_object() && is_listed_text(entry.key(), texts) && is_set_value(*entry) &&
        (!only_labels || entry->is_boolean() || entry->is_string()))
      return true;
    if (holds_any(*entry, inner, texts, inner != nullptr)) return true;
  }
  return false;
}

// A lone value may be a line, or a document with settings such as "timeout": 5. Only a plain label tells.
bool is_labelled(const nlohmann::json& value, std::span<const std::string> texts) {
  return value.is_object() && std::ranges::any_of(texts, [&](const std::string& text) {
           const auto key = value.find(text);
           return !text.empty() &&
                  ((key != value.end() && *key == true) || std::count(value.begin(), value.end(), text) > 0);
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

void follow_steps(const nlohmann::json& start, bool is_row, std::span<const std::string> steps,
                  std::span<const std::string> skip, const RowPointer::Take& take) {
  const nlohmann::json *value = &start, *rows = nullptr;
  for (; value != nullptr && rows == nullptr && !steps.empty(); steps = steps.subspan(1)) {
    if (steps.front() == "*" && value->is_structured() && !value->contains("*")) rows = value;
    value = value_at(*value, steps.front());
  }
  if (is_row && holds_any(start, rows, skip)) return;
  if (rows == nullptr) return take(value);
  for (auto entry = rows->begin(); entry != rows->end(); ++entry) {
    if (!rows->is_object() || !is_listed_text(entry.key(), skip))
      follow_steps(*entry, true, steps, skip, take);
  }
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

bool RowPointer::leads_to(std::span<const std::string> path) const {
  return std::ranges::equal(steps_, path, [](const std::string& step, const std::string& taken) {
    return step == taken || step == "*";
  });
}

void RowPointer::follow(const nlohmann::json& start, bool is_line, std::span<const std::string> skip,
                        const Take& take) const {
  const auto star = std::ranges::find(steps_, "*");
  const bool is_row = is_line || star == steps_.end() || (star != steps_.begin() && is_labelled(start, skip));
  follow_steps(start, is_row, steps_, skip, take);
}

}  // namespace skein

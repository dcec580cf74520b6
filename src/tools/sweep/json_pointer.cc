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

// What is not searched of a row that has rows within it. Beside those it may have others like them, whose
// labels and totals say nothing of the row itself.
struct Unsearched {
  const nlohmann::json* rows = nullptr;
  bool rows_in_lists = false, keys_of_totals = false;
};

bool holds_any(const nlohmann::json& row, std::span<const std::string> texts, const Unsearched& but = {}) {
  if (row.is_string()) return is_listed_text(row.get_ref<const std::string&>(), texts);
  if (texts.empty() || !row.is_structured() || &row == but.rows) return false;
  for (auto entry = row.begin(); entry != row.end(); ++entry) {
    if (but.rows_in_lists && row.is_array() && entry->is_structured()) continue;
    const bool is_total = but.keys_of_totals && (entry->is_number() || entry->is_structured());
    if (row.is_object() && is_listed_text(entry.key(), texts) && is_set_value(*entry) && !is_total)
      return true;
    if (holds_any(*entry, texts, but)) return true;
  }
  return false;
}

bool is_skipped(const nlohmann::json& row, const nlohmann::json* rows, std::span<const std::string> texts) {
  if (rows == nullptr || texts.empty()) return holds_any(row, texts);
  const bool has_records =
      std::any_of(rows->begin(), rows->end(), std::mem_fn(&nlohmann::json::is_structured));
  return std::ranges::any_of(texts, [&](const std::string& text) {
    return holds_any(
        row, {&text, 1},
        {rows, has_records || rows->contains(text), holds_any(*rows, {&text, 1}) || rows->contains(text)});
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
  // A lone value may be a line, or a document that tells which labels its rows have.
  if ((is_row || rows == nullptr || !holds_any(*rows, skip)) && is_skipped(start, rows, skip)) return;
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
  follow_steps(start, is_line, steps_, skip, take);
}

}  // namespace skein

#include "tools/sweep/app_failures.hh"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "base/csv.hh"
#include "base/text.hh"
#include "tools/sweep/json_pointer.hh"
#include "tools/sweep/json_values.hh"
#include "tools/sweep/table_header.hh"

namespace skein {
namespace {

void look_in_lines(std::string_view text, const std::string& part, FileMeans& means) {
  const size_t found = text.find(part);
  if (found == std::string_view::npos) return;
  text.remove_prefix(text.substr(0, found).find_last_of("\r\n") + 1);
  means.fail("a failure", trimmed(take_line(text)));
}

// In a row with too many cells, any that the column's may have been pushed to counts.
void look_in_column(std::string_view text, const std::string& column, FileMeans& means) {
  const RowCells header = header_of(text, means), names = names_of(header);
  const auto place = static_cast<size_t>(std::ranges::find(names, column) - names.begin());
  if (place == names.size())
    means.refuse(fmt::format("it has no column {}, which `failure` names", excerpt(column)));
  check_quotes(text, means);
  bool is_below_header = false;
  CsvReader::for_rows(text, separator_of(text, means.file), [&](auto cells, std::string_view /*written*/) {
    const bool is_header = std::ranges::equal(cells, header);
    is_below_header |= is_header;
    if (is_header || place >= cells.size()) return;
    const auto is_other_number = [&](const std::string& cell) {
      return &cell != &cells[place] &&
             is_measurement(cell.substr(std::min(cell.find_first_not_of("# "), cell.size())));
    };
    // A title or a comment may have commas. It is a row only if it has every column, and a number.
    if ((!is_below_header || cells.front().starts_with('#')) &&
        (cells.size() != header.size() || std::ranges::none_of(cells, is_other_number)))
      return;
    const size_t extra = cells.size() - std::min(cells.size(), header.size());
    for (const std::string& cell : cells.subspan(place, 1 + extra))
      if (is_set_field(cell)) means.fail(column, cell);
  });
  if (!is_below_header) means.refuse("a quote hides its header");
}

// `sign` is a pointer, or a key at any depth.
void look_in_json(std::string_view text, const std::string& sign, FileMeans& means) {
  const bool is_pointer = sign.starts_with('/');
  const RowPointer pointer{sign};
  const std::string key = sign.substr(is_pointer ? 1 : 0);
  const auto is_sign = [&](JsonPath path) {
    return means.failure.empty() &&
           (is_pointer ? pointer.leads_to(path) : !path.empty() && path.back() == sign);
  };
  const auto on_value = [&](JsonPath path, const nlohmann::json& value) {
    if (is_sign(path) && is_set_value(value))
      means.fail(key, value.is_string() ? value.get<std::string>() : value.dump());
  };
  std::string_view damage;
  read_json_values(text, {on_value, [&](std::string_view problem) { damage = problem; }});
  if (means.is_needed && !damage.empty()) means.refuse(damage);
}

bool is_word_for_error(std::string_view text) {
  constexpr std::array<std::string_view, 6> kWords{"error",    "errormsg",      "error_msg",
                                                   "errorMsg", "error_message", "errorMessage"};
  return std::ranges::count(kWords, text) > 0;
}

// The word may be a key, as curl has it, or say what the object is, as in iperf3's stream of events.
void look_in_object(const nlohmann::json& object, FileMeans& means) {
  const auto text_of = [](const nlohmann::json& value) {
    return value.is_string() ? value.get<std::string>() : value.dump();
  };
  for (const auto& [key, value] : object.items()) {
    if (is_word_for_error(key) && is_set_value(value)) means.fail(key, text_of(value));
    if (value == "error") means.fail("an error", text_of(object));
  }
}

}  // namespace

void look_for_error_objects(std::string_view text, FileMeans& means) {
  if (!means.failure.empty() || !signs_of_failure(means, NamedMeasure::Form::kPointer).contains("/error") ||
      text.find("\"error") == std::string_view::npos)
    return;
  const auto on_value = [&](JsonPath path, const nlohmann::json& value) {
    if (path.empty() && value.is_object()) look_in_object(value, means);
  };
  read_json_values(text, {on_value, [](std::string_view /*problem*/) {}});
}

std::set<std::string> signs_of_failure(const FileMeans& means, NamedMeasure::Form form) {
  std::set<std::string> signs;
  for (const FileMeans::Asked& asked : means.asked) {
    if (asked.entry->failure) signs.insert(*asked.entry->failure);
  }
  if (signs.erase("") == 0 && form == NamedMeasure::Form::kPointer) signs.insert("/error");
  return signs;
}

void look_for_failure(std::string_view text, NamedMeasure::Form form, FileMeans& means) {
  using enum NamedMeasure::Form;
  if (text.empty()) return;
  for (const std::string& sign : signs_of_failure(means, form))
    (form == kPointer ? look_in_json : form == kColumn ? look_in_column : look_in_lines)(text, sign, means);
  if (form == kPointer) look_for_error_objects(text, means);
}

}  // namespace skein

#pragma once

#include <algorithm>
#include <charconv>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.hh"

namespace skein {

// A user's text as one cell, quoted if need be. Text that a spreadsheet would take for a formula gets a
// leading apostrophe, and so does text that starts with one.
std::string csv_cell(std::string_view text);
// Takes that apostrophe off a cell that has been unquoted.
std::string_view without_text_mark(std::string_view cell);

// Each put_cell writes no more than room_for_cell of its value, and returns where it ends.
inline size_t room_for_cell(std::string_view cell) { return cell.size(); }
inline char* put_cell(char* out, std::string_view cell) { return std::copy(cell.begin(), cell.end(), out); }

template <typename Value>
requires(!std::is_convertible_v<Value, std::string_view>) size_t room_for_cell(const Value& /*number*/) {
  return 32;
}

template <typename Number>
requires std::is_arithmetic_v<Number>
char* put_cell(char* out, Number value) { return std::to_chars(out, out + room_for_cell(value), +value).ptr; }
inline char* put_cell(char* out, Nanos span) { return put_cell(out, span.count()); }
inline char* put_cell(char* out, RunTime time) { return time == kNever ? out : put_cell(out, to_ns(time)); }

template <typename Value>
size_t room_for_cell(const std::optional<Value>& value) {
  return value ? room_for_cell(*value) : 0;
}
template <typename Value>
char* put_cell(char* out, const std::optional<Value>& value) {
  return value ? put_cell(out, *value) : out;
}

// Text is appended as it is, so pass users' text through csv_cell first. kNever and nullopt are empty cells.
template <typename... Cells>
void append_row(std::string& rows, const Cells&... cells) {
  const size_t start = rows.size();
  rows.resize(start + (room_for_cell(cells) + ...) + sizeof...(cells));
  char* out = rows.data() + start;
  ((out = put_cell(out, cells), *out++ = ','), ...);
  out[-1] = '\n';
  rows.resize(static_cast<size_t>(out - rows.data()));
}

template <typename Value>
void append_cell(std::string& rows, const Value& value) {
  append_row(rows, value);
  rows.pop_back();
}

}  // namespace skein

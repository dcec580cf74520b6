#pragma once

#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

namespace skein {

// A value as it lies in memory. The view lasts only as long as the value.
template <typename T>
std::string_view bytes_of(const T& value) {
  static_assert(std::is_trivially_copyable_v<T>);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

template <typename... Values>
void append_values(std::string& bytes, const Values&... values) {
  (bytes.append(bytes_of(values)), ...);
}

// Reads them back. False, with nothing taken, if too few bytes are left.
template <typename... Values>
bool take_values(std::string_view& bytes, Values&... values) {
  if (bytes.size() < (sizeof values + ...)) return false;
  ((std::memcpy(&values, bytes.data(), sizeof values), bytes.remove_prefix(sizeof values)), ...);
  return true;
}

}  // namespace skein

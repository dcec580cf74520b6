#include "apps/sandbox/unwatched.hh"

#include <fnmatch.h>

#include <algorithm>
#include <filesystem>

namespace skein {

bool Unwatched::contains(const std::string& path) const {
  bool is_ignored = false;
  for (std::filesystem::path level = path; level.has_relative_path(); level = level.parent_path()) {
    if (std::ranges::count(inputs, level.native()) > 0) return false;
    is_ignored |= std::ranges::any_of(
        patterns, [&](const std::string& pattern) { return matches_pattern(pattern, level); });
  }
  return is_ignored && std::ranges::count(inputs, ".") == 0;
}

bool matches_pattern(const std::string& pattern, const std::string& path) {
  const char* const wanted = pattern.c_str() + (pattern.starts_with("./") ? 2 : 0);
  const size_t from = pattern.find('/') == std::string::npos ? path.rfind('/') + 1 : 0;
  return wanted == path || fnmatch(wanted, path.c_str() + from, FNM_PATHNAME) == 0;
}

}  // namespace skein

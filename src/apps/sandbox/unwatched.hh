#pragma once

#include <string>
#include <vector>

namespace skein {

// The files of a scenario's folder that other programs may change while a sweep goes on. Paths start from
// that folder.
struct Unwatched {
  std::vector<std::string> patterns;
  std::vector<std::string> inputs;  // Patterns do not reach into these.

  bool contains(const std::string& path) const;
};

// A pattern with a slash is for the whole path, and any other for its last name.
bool matches_pattern(const std::string& pattern, const std::string& path);

}  // namespace skein

#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "apps/sandbox/folder_rules.hh"

namespace skein {

// A pattern with a slash is for the whole path, and any other for its last name.
bool matches_pattern(const std::string& pattern, const std::string& path);

struct FolderSurvey {
  std::vector<std::filesystem::path> entries;  // A folder comes before what is in it.
  uintmax_t bytes = 0;
};

// The entries below a canonical folder that each run copies. It follows no link. Throws InputError if they
// are too many or too large.
FolderSurvey entries_to_copy(const std::filesystem::path& folder, const FolderRules& rules);

}  // namespace skein

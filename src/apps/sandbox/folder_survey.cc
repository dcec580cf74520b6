#include "apps/sandbox/folder_survey.hh"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/errors.hh"
#include "base/long_path.hh"
#include "base/text.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

// The journal's "Each run of a sweep has its own scratch files" has what these cost.
constexpr uintmax_t kMostEntries = 20'000, kMostBytes = 256 << 20;

// A total, and the part that each entry at the folder's top has in it.
struct Tally {
  void add(const fs::path& name, uintmax_t amount) {
    parts[*name.begin()] += amount;
    total += amount;
  }

  [[noreturn]] void refuse(const std::string& limit) const {
    const auto largest = std::ranges::max_element(parts, {}, [](const auto& part) { return part.second; });
    throw InputError(fmt::format(
        "each run of a sweep gets a copy of the scenario's folder, which has over {}, with the most in {}. "
        "Name large data in the program's `inputs`, which are not copied, or give --ignore NAME for what "
        "no program reads",
        limit, excerpt(largest->first)));
  }

  uintmax_t total = 0;
  std::map<std::string, uintmax_t> parts;
};

}  // namespace

bool matches_pattern(const std::string& pattern, const std::string& path) {
  const char* const wanted = pattern.c_str() + (pattern.starts_with("./") ? 2 : 0);
  const size_t from = pattern.find('/') == std::string::npos ? path.rfind('/') + 1 : 0;
  return wanted == path || fnmatch(wanted, path.c_str() + from, FNM_PATHNAME) == 0;
}

FolderSurvey entries_to_copy(const fs::path& folder, const FolderRules& rules) {
  std::error_code gone;
  std::set<fs::path> left_out;
  for (const std::string& output : rules.outputs) left_out.insert((folder / output).lexically_normal());
  for (const std::string& input : rules.inputs) left_out.insert(fs::canonical(folder / input, gone));
  const bool is_all_read = left_out.contains(folder);
  std::vector<fs::path> entries;
  Tally count, bytes;
  for (std::vector unvisited = paths_in(folder, gone); !unvisited.empty();) {
    const fs::path entry = std::move(unvisited.back()), name = entry.lexically_relative(folder);
    unvisited.pop_back();
    const auto ignores_it = [&](const std::string& pattern) { return matches_pattern(pattern, name); };
    if (left_out.contains(entry) || (!is_all_read && std::ranges::any_of(rules.ignored, ignores_it)))
      continue;
    const fs::file_status kind = fs::symlink_status(entry, gone);
    if (fs::is_directory(kind)) std::ranges::move(paths_in(entry, gone), std::back_inserter(unvisited));
    if (const uintmax_t size = fs::is_regular_file(kind) ? fs::file_size(entry, gone) : 0; !gone)
      bytes.add(name, size);
    count.add(name, 1);
    if (bytes.total > kMostBytes) bytes.refuse(fmt::format("{} MiB", kMostBytes >> 20));
    if (count.total > kMostEntries) count.refuse(fmt::format("{} files", kMostEntries));
    entries.push_back(entry);
  }
  return {std::move(entries), bytes.total};
}

}  // namespace skein

#include "tools/client/own_files.hh"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "base/data_folder.hh"
#include "base/files.hh"
#include "base/long_path.hh"
#include "base/mapped_file.hh"
#include "base/temporary_folder.hh"
#include "record/file_part.hh"
#include "results/report/report.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

// After the heading, a line is a digest, the separator, a path and a zero byte.
constexpr std::string_view kHeading =
    "skein wrote these files, and replaces one only if it has this digest\n";
constexpr std::string_view kSeparator = "  ";
// The digest of what is neither a regular file nor a folder.
constexpr const char* kOther = "other";
constexpr size_t kLongestList = size_t{1} << 30;
// Of a longer stretch of zeros, only where it ends goes into a digest.
constexpr uint64_t kLongestHashedGap = uint64_t{1} << 30;

std::string digest_of_bytes(const fs::path& path) {
  const std::string attempt = "read " + path.string();
  const FileDescriptor file = open_data_file(ShortPath(path.parent_path()).get(), path.filename());
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state{XXH3_createState(), &XXH3_freeState};
  XXH3_128bits_reset(state.get());
  const auto add = [&](std::string_view bytes) {
    XXH3_128bits_update(state.get(), bytes.data(), bytes.size());
  };
  static const std::string kZeros(64 << 10, '\0');
  uint64_t end = 0;
  read_pieces(file, attempt, true, [&](uint64_t offset, std::string_view bytes) {
    if (offset - end > kLongestHashedGap) add(std::to_string(end = offset));
    for (; end < offset; end += kZeros.size()) add(std::string_view(kZeros).substr(0, offset - end));
    add(bytes);
    end = offset + bytes.size();
  });
  const XXH128_hash_t digest = XXH3_128bits_digest(state.get());
  return fmt::format("{:016x}{:016x}", digest.high64, digest.low64);
}

std::string digest_of(const fs::path& path) {
  const fs::file_status status = fs::symlink_status(ShortPath(path).get());
  return fs::is_regular_file(status) ? digest_of_bytes(path) : fs::is_directory(status) ? "folder" : kOther;
}

// Relative paths, with each folder before what it holds. Links are not followed.
std::vector<std::string> paths_under(const fs::path& folder, std::span<const std::string> entries) {
  std::vector<std::string> paths;
  for (std::vector<fs::path> unvisited(entries.rbegin(), entries.rend()); !unvisited.empty();) {
    const fs::path path = std::move(unvisited.back());
    unvisited.pop_back();
    const fs::file_status status = fs::symlink_status(ShortPath(folder / path).get());
    if (fs::exists(status)) paths.push_back(path);
    if (!fs::is_directory(status)) continue;
    for (const fs::path& below : paths_in(folder / path)) unvisited.push_back(path / below.filename());
  }
  return paths;
}

// `skein report` writes these, and each carries its own digest.
bool is_report_as_written(const fs::path& path) {
  return path.extension() == ".html" && fs::is_regular_file(fs::symlink_status(path)) &&
         is_unchanged_report(MappedFile(path).bytes());
}

}  // namespace

OwnFiles::OwnFiles(fs::path folder) : folder_(std::move(folder)) {
  if (!fs::exists(folder_ / kListFile)) return;
  const std::string list = read_data_file(folder_, kListFile, kLongestList);
  if (!list.starts_with(kHeading))
    throw InputError(fmt::format("{} is not skein's list of files; move it away, or choose another folder",
                                 (folder_ / kListFile).string()));
  for (size_t begin = kHeading.size(), end = 0; (end = list.find('\0', begin)) != std::string::npos;
       begin = end + 1) {
    const std::string_view line = std::string_view{list}.substr(begin, end - begin);
    if (const size_t gap = line.find(kSeparator); gap != std::string_view::npos)
      lines_.emplace(line.substr(gap + kSeparator.size()), line.substr(0, gap));
  }
}

std::set<std::string> OwnFiles::entries() const {
  std::set<std::string> entries;
  for (const auto& [path, digest] : lines_) entries.insert(path.substr(0, path.find('/')));
  if (entries.empty()) return entries;
  const fs::file_time_type listed_at = fs::last_write_time(folder_ / kListFile);
  const auto is_own = [&](const std::string& path) {
    std::error_code dangling;
    return is_listed(path) && (fs::last_write_time(ShortPath(folder_ / path).get(), dangling) <= listed_at ||
                               is_as_written(path));
  };
  std::erase_if(entries, [&](const std::string& entry) {
    return !std::ranges::all_of(paths_under(folder_, {&entry, 1}), is_own);
  });
  return entries;
}

bool OwnFiles::is_listed(const std::string& path) const {
  const auto line = lines_.lower_bound({path, ""});
  return line != lines_.end() && line->first == path;
}

bool OwnFiles::is_as_written(const std::string& path) const {
  return lines_.contains({path, digest_of(folder_ / path)}) || is_report_as_written(folder_ / path);
}

void OwnFiles::check(std::span<const std::string> entries, std::string_view remedy) const {
  for (const std::string& path : paths_under(folder_, entries)) {
    if (is_listed(path) && is_as_written(path)) continue;
    throw InputError(fmt::format(
        "{} would be lost, and {}; {}", (folder_ / path).string(),
        is_listed(path) ? "has changed since skein wrote it" : "skein has no record of writing it", remedy));
  }
}

OwnFiles::Lines OwnFiles::seal(const fs::path& draft, const std::vector<std::string>& entries) {
  Lines lines;
  for (const std::string& path : paths_under(draft, entries)) lines.emplace(path, digest_of(draft / path));
  for (const auto& [path, digest] : lines) {
    if (digest != kOther) sync_path(ShortPath(draft / path).get());
  }
  return lines;
}

void OwnFiles::replace(std::span<const std::string> entries, const fs::path& draft, std::string_view remedy,
                       Lines sealed) {
  const std::vector<std::string> drafted = entries_in(draft);
  std::vector<std::string> unsealed = drafted;
  for (const auto& [path, digest] : sealed) std::erase(unsealed, path);
  Lines fresh = seal(draft, unsealed);
  fresh.merge(sealed);
  std::vector<std::string> replaced(entries.begin(), entries.end());
  for (const std::string& entry : drafted) {
    if (std::ranges::count(entries, entry) == 0) replaced.push_back(entry);
  }
  check(replaced, remedy);

  lines_.insert(fresh.begin(), fresh.end());
  write_list();
  // A lone file is replaced in one step, so that its reader never finds it missing.
  if (replaced.size() > 1 || fs::is_directory(folder_ / replaced.front())) {
    for (const std::string& entry : replaced) {
      if (!fs::exists(fs::symlink_status(folder_ / entry))) continue;
      remove_tree(folder_ / entry);
      if (entry == replaced.front()) sync_path(folder_);
    }
  }
  std::ranges::reverse(replaced);
  for (const std::string& entry : replaced) {
    if (entry == replaced.back()) sync_path(folder_);
    if (std::ranges::count(drafted, entry) > 0) fs::rename(draft / entry, folder_ / entry);
  }
  sync_path(folder_);
  const auto is_stale = [&](const Lines::value_type& line) {
    return !fresh.contains(line) &&
           std::ranges::count(replaced, line.first.substr(0, line.first.find('/'))) > 0;
  };
  if (std::erase_if(lines_, is_stale) > 0) write_list();
}

void OwnFiles::write_list() const {
  std::string list{kHeading};
  for (const auto& [path, digest] : lines_) list += fmt::format("{}{}{}{}", digest, kSeparator, path, '\0');
  replace_file(folder_ / kListFile, list);
  sync_path(folder_);
}

std::vector<std::string> entries_in(const fs::path& folder) {
  std::vector<std::string> entries;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (entry.path().filename() != OwnFiles::kListFile && !is_temporary_folder(entry))
      entries.push_back(entry.path().filename());
  }
  return entries;
}

}  // namespace skein

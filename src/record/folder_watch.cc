#include "record/folder_watch.hh"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <unordered_map>
#include <unordered_set>
#include <utility>
#include <vector>

#include "base/long_path.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

using Versions = std::map<std::string, FileVersion>;

// How many walks must lack a file before it has gone. To be missed, it must be renamed during each of them.
constexpr int kWalksForShort = 2, kWalksForLong = 8;

Versions versions_under(const fs::path& folder, const FolderLook& last) {
  Versions found;
  const auto keep_what_was_at = [&](const fs::path& closed) {
    const std::string name = closed == folder ? "" : closed.lexically_relative(folder);
    for (auto each = last.files.lower_bound(name); each != last.files.end() && each->first.starts_with(name);
         ++each) {
      if (name.empty() || each->first == name || each->first[name.size()] == '/')
        found[each->first] = {
            .inode = each->second.inode, .size = each->second.size, .created = each->second.created};
    }
  };
  for (std::vector<fs::path> unvisited{folder}; !unvisited.empty();) {
    const fs::path path = std::move(unvisited.back());
    unvisited.pop_back();
    struct statx facts {};
    std::error_code error;
    if (const ShortPath name(path);
        ::statx(AT_FDCWD, name.c_str(), AT_SYMLINK_NOFOLLOW, kVersionFacts, &facts) < 0 ||
        (S_ISDIR(facts.stx_mode) && ::access(name.c_str(), R_OK | X_OK) < 0)) {
      error.assign(errno, std::generic_category());
    } else if (S_ISREG(facts.stx_mode)) {
      found[path.lexically_relative(folder)] = version_of(facts);
    } else if (S_ISDIR(facts.stx_mode)) {
      std::ranges::move(paths_in(path, error), std::back_inserter(unvisited));
    }
    // The folder itself goes only with its disk.
    if (error && (path == folder || !means_no_file(error.value()))) keep_what_was_at(path);
  }
  return found;
}

// The inodes of the last look's files that were longer than `size`, and that `walk` has under no name.
std::unordered_set<uint64_t> missing_from(const Versions& walk, const FolderLook& last, uint64_t size) {
  std::unordered_set<uint64_t> missing;
  for (const auto& [path, version] : last.files) {
    const auto found = walk.find(path);
    if (version.size > size && (found == walk.end() || found->second.inode != version.inode))
      missing.insert(version.inode);
  }
  for (const auto& [path, version] : walk) missing.erase(version.inode);
  return missing;
}

// Whether `walk` has a file below that path, or in the place of a folder on it.
bool is_in_the_way(const Versions& walk, const std::string& path) {
  for (size_t end = path.find('/'); end != std::string::npos; end = path.find('/', end + 1)) {
    if (walk.contains(path.substr(0, end))) return true;
  }
  const auto below = walk.lower_bound(path + '/');
  return below != walk.end() && below->first.starts_with(path + '/');
}

// Another walk, with those of the last look's files that only `first` has.
Versions walk_again(const fs::path& folder, const FolderLook& last, const Versions& first) {
  Versions second = versions_under(folder, last);
  std::unordered_map<uint64_t, Versions::const_iterator> unused;  // By inode.
  for (auto file = first.begin(); file != first.end(); ++file) unused[file->second.inode] = file;
  for (uint64_t inode : missing_from(second, last, 0)) {
    // After a rotation its first path has another file, which then goes back to its own.
    while (const auto found = unused.extract(inode)) {
      const auto& [path, version] = *found.mapped();
      if (!is_in_the_way(second, path)) inode = std::exchange(second[path], version).inode;
    }
  }
  return second;
}

// A walk can miss a file that is renamed meanwhile, under both names.
Versions versions_with_the_renamed(const fs::path& folder, const FolderLook& last) {
  Versions found = versions_under(folder, last);
  for (int walks = 1; walks < kWalksForLong; ++walks) {
    if (missing_from(found, last, walks < kWalksForShort ? 0 : kCheapToResend).empty()) break;
    found = walk_again(folder, last, found);
  }
  return found;
}

}  // namespace

FileVersion version_of(const struct statx& facts) {
  const auto in_nanos = [](const statx_timestamp& time) {
    return time.tv_sec * 1'000'000'000 + time.tv_nsec;
  };
  return {facts.stx_ino, facts.stx_size, in_nanos(facts.stx_mtime),
          in_nanos((facts.stx_mask & STATX_BTIME) != 0 ? facts.stx_btime : facts.stx_mtime)};
}

std::shared_ptr<const FolderLook> FolderWatch::look(RunTime now) {
  return last_ = std::make_shared<FolderLook>(
             FolderLook{last_->number + 1, now, versions_with_the_renamed(folder_, *last_)});
}

}  // namespace skein

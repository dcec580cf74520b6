#include "record/folder_watch.hh"

#include <unistd.h>

#include <algorithm>
#include <vector>

#include "base/long_path.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

std::map<std::string, FileVersion> versions_under(const fs::path& folder, const FolderLook& last) {
  std::map<std::string, FileVersion> found;
  const auto keep_what_was_at = [&](const fs::path& closed) {
    const std::string name = closed == folder ? "" : closed.lexically_relative(folder);
    for (auto each = last.files.lower_bound(name); each != last.files.end() && each->first.starts_with(name);
         ++each) {
      if (name.empty() || each->first == name || each->first[name.size()] == '/')
        found[each->first] = {each->second.inode, each->second.size};
    }
  };
  for (std::vector<fs::path> unvisited{folder}; !unvisited.empty();) {
    const fs::path path = std::move(unvisited.back());
    unvisited.pop_back();
    struct stat facts {};
    std::error_code error;
    if (const ShortPath name(path); ::lstat(name.c_str(), &facts) < 0 ||
                                    (S_ISDIR(facts.st_mode) && ::access(name.c_str(), R_OK | X_OK) < 0)) {
      error.assign(errno, std::generic_category());
    } else if (S_ISREG(facts.st_mode)) {
      found[path.lexically_relative(folder)] = version_of(facts);
    } else if (S_ISDIR(facts.st_mode)) {
      std::ranges::move(paths_in(path, error), std::back_inserter(unvisited));
    }
    // The folder itself goes only with its disk.
    if (error && (path == folder || !means_no_file(error.value()))) keep_what_was_at(path);
  }
  return found;
}

}  // namespace

FileVersion version_of(const struct stat& facts) {
  return {facts.st_ino, static_cast<uint64_t>(facts.st_size),
          facts.st_mtim.tv_sec * 1'000'000'000 + facts.st_mtim.tv_nsec};
}

std::shared_ptr<const FolderLook> FolderWatch::look(RunTime now) {
  return last_ = std::make_shared<FolderLook>(
             FolderLook{last_->number + 1, now, versions_under(folder_, *last_)});
}

}  // namespace skein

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
  const auto keep_what_was_in = [&](const fs::path& closed) {
    const std::string start = closed.lexically_relative(folder) / "";
    for (auto each = last.files.lower_bound(start);
         each != last.files.end() && each->first.starts_with(start); ++each)
      found[each->first] = {each->second.inode, each->second.size};
  };
  for (std::vector<fs::path> unvisited{folder}; !unvisited.empty();) {
    const fs::path path = std::move(unvisited.back());
    unvisited.pop_back();
    struct stat facts {};
    if (::lstat(ShortPath(path).c_str(), &facts) < 0) continue;
    if (S_ISREG(facts.st_mode)) {
      found[path.lexically_relative(folder)] = version_of(facts);
    } else if (S_ISDIR(facts.st_mode) && ::access(ShortPath(path).c_str(), R_OK | X_OK) < 0 &&
               errno == EACCES) {
      keep_what_was_in(path);
    } else if (S_ISDIR(facts.st_mode)) {
      std::error_code error;
      std::ranges::move(paths_in(path, error), std::back_inserter(unvisited));
    }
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

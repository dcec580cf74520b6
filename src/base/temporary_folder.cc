#include "base/temporary_folder.hh"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdlib>
#include <string>
#include <vector>

#include "base/long_path.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kTemporaryPrefix = ".skein-unfinished-", kRandomPart = "XXXXXX";

void remove_leftovers(const fs::path& parent) {
  std::error_code ignored;
  for (fs::directory_iterator entry(parent, ignored), end; entry != end; entry.increment(ignored)) {
    if (!entry->path().filename().native().starts_with(kTemporaryPrefix) || !is_temporary_folder(*entry))
      continue;
    remove_if_stray_lock(*entry);
    if (const auto lock = try_lock_folder(*entry)) remove_tree(*entry, ignored);
  }
}

fs::path path_through(const FileDescriptor& folder) {
  return "/proc/self/fd/" + std::to_string(folder.get());
}

// Nothing if it is no folder, or is a link to one.
FileDescriptor open_level(const fs::path& path) {
  const int opened = ::open(path.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
  return opened < 0 ? FileDescriptor{} : FileDescriptor{opened, "open a folder"};
}

std::pair<dev_t, ino_t> identity_of_level(const FileDescriptor& folder) {
  struct stat status {};
  ::fstat(folder.get(), &status);
  return {status.st_dev, status.st_ino};
}

// Removes what it can. It climbs back by "..", where std::filesystem holds a descriptor for each level.
void empty_level_by_level(const fs::path& folder) {
  struct Level {
    std::pair<dev_t, ino_t> identity;
    std::vector<fs::path> left;
  };
  std::vector<Level> levels;
  FileDescriptor here;
  std::error_code ignored;
  const auto enter = [&](const fs::path& path) {
    unprotect_folder(path);
    FileDescriptor inner = open_level(path);
    if (!inner) return false;
    here = std::move(inner);
    levels.push_back({identity_of_level(here), paths_in(path_through(here), ignored)});
    return true;
  };
  if (!enter(folder)) return;
  while (levels.size() > 1 || !levels.back().left.empty()) {
    if (levels.back().left.empty()) {
      levels.pop_back();
      here = open_level(path_through(here) / "..");
      if (!here || identity_of_level(here) != levels.back().identity) return;  // Someone has moved it.
    } else if (enter(path_through(here) / levels.back().left.back().filename())) {
      continue;
    }
    fs::remove(path_through(here) / levels.back().left.back().filename(), ignored);
    levels.back().left.pop_back();
  }
}

}  // namespace

void unprotect_folder(const fs::path& folder) {
  std::error_code ignored;
  const fs::file_status status = fs::symlink_status(folder, ignored);
  if (fs::is_directory(status) && (status.permissions() & fs::perms::owner_all) != fs::perms::owner_all)
    fs::permissions(folder, fs::perms::owner_all, fs::perm_options::add, ignored);
}

void remove_tree(const fs::path& folder, std::error_code& error) {
  fs::remove_all(folder, error);
  if (!error) return;
  empty_level_by_level(folder);
  fs::remove_all(folder, error);
}

void remove_tree(const fs::path& folder) {
  std::error_code error;
  remove_tree(folder, error);
  if (error) throw fs::filesystem_error("cannot remove", folder, error);
}

TemporaryFolder::TemporaryFolder(const fs::path& parent) {
  remove_leftovers(parent);
  // Until the new folder is locked, another process may remove it as a leftover, so creating it is retried.
  constexpr int kTries = 100;
  for (int tries = 0; !lock_; ++tries) {
    std::string name = (parent / kTemporaryPrefix).concat(kRandomPart);
    if (tries == kTries || ::mkdtemp(name.data()) == nullptr)
      throw_system_error("make a folder in " + parent.string());
    path_ = name;
    lock_ = try_lock_folder(path_);
  }
}

TemporaryFolder::~TemporaryFolder() {
  std::error_code ignored;
  remove_tree(path_, ignored);
}

bool is_temporary_folder(const fs::path& path) {
  const std::string name = path.filename();
  return is_lock_file(path) ||
         (name.starts_with(kTemporaryPrefix) && name.size() == kTemporaryPrefix.size() + kRandomPart.size());
}

}  // namespace skein

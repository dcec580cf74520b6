#include "apps/image/plain_root.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <map>
#include <utility>

#include "apps/image/image_hash.hh"
#include "apps/image/unpacking_stop.hh"
#include "base/errors.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;
using Inode = std::pair<dev_t, ino_t>;

// By their paths from the folder, so each comes before what is in it.
std::map<fs::path, struct stat> entries_of_root(const fs::path& folder) {
  std::map<fs::path, struct stat> entries;
  for (const fs::path& path : fs::recursive_directory_iterator{folder}) {
    struct stat status {};
    check_call(lstat(path.c_str(), &status), "read " + path.string());
    const mode_t mode = status.st_mode;
    // The iterator's own error would not name it.
    if (S_ISDIR(mode)) check_call(access(path.c_str(), R_OK | X_OK), "read " + path.string());
    if (S_ISDIR(mode) || S_ISREG(mode) || S_ISLNK(mode) || S_ISFIFO(mode))
      entries.emplace(path.lexically_relative(folder), status);
  }
  return entries;
}

std::string digest_of_file(const fs::path& path) {
  const std::string attempt = "read " + path.string();
  const FileDescriptor file{open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC), attempt};
  ImageHash hash;
  std::array<char, 1 << 16> piece;
  while (const ssize_t bytes = check_call(read(file.get(), piece.data(), piece.size()), attempt)) {
    UnpackingStop::heed();
    hash.add({piece.data(), static_cast<size_t>(bytes)});
  }
  return hash.finish();
}

}  // namespace

std::string digest_of_root(const fs::path& folder, FileOwners owners) {
  ImageHash hash;
  std::map<Inode, std::string> of_files;  // BusyBox has hundreds of names.
  for (const auto& [name, status] : entries_of_root(folder)) {
    std::string content;
    if (S_ISLNK(status.st_mode)) content = fs::read_symlink(folder / name);
    if (S_ISREG(status.st_mode)) {
      std::string& known = of_files[{status.st_dev, status.st_ino}];
      if (known.empty()) known = digest_of_file(folder / name);
      content = known;
    }
    hash.add(fmt::format("{1}{0}{2:o}{0}{3}{0}", '\0', name.native(),
                         (status.st_mode & S_IFMT) | unpacked_mode(status.st_mode), content));
    if (owners == FileOwners::kKept) hash.add(fmt::format("{}:{}:", status.st_uid, status.st_gid));
  }
  return hash.finish();
}

void copy_root(const fs::path& folder, const fs::path& copy, FileOwners owners) {
  const std::map<fs::path, struct stat> entries = entries_of_root(folder);
  fs::create_directories(copy);
  std::map<Inode, fs::path> first_names;
  for (const auto& [name, status] : entries) {
    UnpackingStop::heed();
    const fs::path from = folder / name, to = copy / name;
    const std::string attempt = "copy " + from.string();
    if (S_ISDIR(status.st_mode)) {
      fs::create_directory(to);
    } else if (S_ISLNK(status.st_mode)) {
      fs::copy_symlink(from, to);
    } else if (S_ISFIFO(status.st_mode)) {
      check_call(mkfifo(to.c_str(), S_IRUSR), attempt);
    } else if (const auto [first, is_new] = first_names.try_emplace({status.st_dev, status.st_ino}, to);
               is_new) {
      fs::copy_file(from, to);
      check_call(utimensat(AT_FDCWD, to.c_str(), std::array{status.st_mtim, status.st_mtim}.data(), 0),
                 attempt);
    } else {
      fs::create_hard_link(first->second, to);
    }
    if (!S_ISLNK(status.st_mode)) check_call(chmod(to.c_str(), unpacked_mode(status.st_mode)), attempt);
    if (owners == FileOwners::kKept) check_call(lchown(to.c_str(), status.st_uid, status.st_gid), attempt);
  }
}

}  // namespace skein

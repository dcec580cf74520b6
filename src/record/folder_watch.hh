#pragma once

#include <sys/stat.h>

#include <cerrno>
#include <filesystem>
#include <map>
#include <memory>
#include <string>

#include "base/time.hh"

namespace skein {

struct FileVersion {
  uint64_t inode = 0, size = 0;
  int64_t modified = 0;
  // It tells a file from an earlier one with its inode. `modified`, if the file system does not keep it.
  int64_t created = 0;

  bool operator==(const FileVersion&) const = default;
};

// A file of up to this size is checked whole, and sent again whole if any of it has changed.
inline constexpr uint64_t kCheapToResend = 1 << 20;

// What to ask statx() for.
inline constexpr unsigned kVersionFacts = STATX_TYPE | STATX_INO | STATX_SIZE | STATX_MTIME | STATX_BTIME;
FileVersion version_of(const struct statx& facts);

// After any other error, a regular file may be there and only out of reach.
constexpr bool means_no_file(int error) {
  return error == ENOENT || error == ENOTDIR || error == ELOOP || error == ENXIO || error == ENAMETOOLONG;
}

// The regular files under a folder at one time.
struct FolderLook {
  uint64_t number = 0;  // From 1.
  RunTime time{};
  std::map<std::string, FileVersion> files;
};

// Looks at a folder while it is written.
class FolderWatch {
 public:
  explicit FolderWatch(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Files that are out of reach, in a closed folder or on a failed disk, stay, with no time.
  std::shared_ptr<const FolderLook> look(RunTime now);

 private:
  const std::filesystem::path folder_;
  std::shared_ptr<const FolderLook> last_ = std::make_shared<FolderLook>();
};

}  // namespace skein

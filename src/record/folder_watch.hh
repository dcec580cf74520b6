#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <memory>
#include <string>

#include "base/time.hh"

namespace skein {

struct FileVersion {
  uint64_t inode = 0, size = 0;
  int64_t modified = 0;

  bool operator==(const FileVersion&) const = default;
};

FileVersion version_of(const struct stat& facts);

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

  // The files of a folder that can no longer be entered stay, with no time.
  std::shared_ptr<const FolderLook> look(RunTime now);

 private:
  const std::filesystem::path folder_;
  std::shared_ptr<const FolderLook> last_ = std::make_shared<FolderLook>();
};

}  // namespace skein

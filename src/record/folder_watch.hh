#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <future>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/file_descriptor.hh"
#include "record/block.hh"

namespace skein {

struct FileVersion {
  uint64_t inode = 0, size = 0;
  int64_t modified = 0;

  bool operator==(const FileVersion&) const = default;
};

FileVersion version_of(const struct stat& facts);

// The regular files under a folder at one time.
struct FolderLook {
  uint64_t number = 0;  // Grows with each look that finds a change.
  std::map<std::string, FileVersion> files;
};

// Looks at a folder while it is written. Beside it, it notes what can tell later whether the folder or a copy
// from some look is the newer: the last look and the machine's boot, and which files shrank or went, and
// when.
class FolderWatch {
 public:
  explicit FolderWatch(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // What cannot be read is passed over, and what cannot be noted is not.
  std::shared_ptr<const FolderLook> look();

 private:
  void note(const FolderLook& look);
  void sync_notes();

  const std::filesystem::path folder_;
  std::shared_ptr<const FolderLook> last_ = std::make_shared<FolderLook>();
  FileDescriptor last_look_file_, shrunk_file_;
  BlockEncoder encoder_;
  std::string unwritten_;
  bool is_synced_ = true;
  std::chrono::steady_clock::time_point next_sync_;
  std::future<void> syncing_;
};

// For a folder that is watched no more: the FileOutdated and FileTime records that weigh it against a copy.
std::vector<Record> notes_on_deserted(const std::filesystem::path& folder);

}  // namespace skein

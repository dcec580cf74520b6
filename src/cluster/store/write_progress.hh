#pragma once

#include <filesystem>

#include "base/file_descriptor.hh"
#include "cluster/store/mount_facts.hh"

namespace skein {

// Sees whether what lies under a file system is finishing writes, without a call to it. That is a block
// device or an NFS server. With neither, as under most FUSE programs, it sees no progress.
class WriteProgress {
 public:
  explicit WriteProgress(const FileDescriptor& folder);
  // `root` holds dev, proc and sys.
  WriteProgress(const MountFacts& mount, const std::filesystem::path& root);

  // Since the last call.
  bool has_written();

 private:
  uint64_t sectors_written() const;
  uint64_t bytes_taken_by_server() const;

  std::filesystem::path counters_;
  std::string server_;
  uint64_t written_ = 0;
};

}  // namespace skein

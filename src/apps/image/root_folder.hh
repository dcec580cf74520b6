#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>

#include "base/file_descriptor.hh"

namespace skein {

// Only root can keep them. Otherwise all is the user's own.
enum class FileOwners : uint8_t { kDropped, kKept };

// The permissions that an entry of that type and mode gets. Its owner can read and remove it, and it has no
// set-id bit.
mode_t unpacked_mode(mode_t mode);

// A folder that is filled from tar files. Links in it are followed as if it were the root, so nothing outside
// it is read or written. It needs Linux 5.6. Devices are left out.
class RootFolder {
 public:
  // Makes it if need be.
  explicit RootFolder(const std::filesystem::path& folder);

  // Lays a tar file, packed or not, over what is there. Its whiteouts remove what earlier ones brought.
  // Throws InputError for one that is damaged or would leave the root, and std::system_error if the disk
  // refuses.
  void add_layer(const FileDescriptor& tar, FileOwners owners = FileOwners::kDropped);

  // Empty if no regular file is there.
  FileDescriptor open(const std::filesystem::path& path) const;

 private:
  FileDescriptor root_;
};

}  // namespace skein

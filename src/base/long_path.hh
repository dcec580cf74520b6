#pragma once

#include <filesystem>
#include <vector>

#include "base/file_descriptor.hh"

// An application can make a path of any length, one folder at a time, but a system call takes only PATH_MAX
// bytes of one.
namespace skein {

// A name that the kernel takes for `path`, for as long as this object lives. If a folder on the way cannot be
// opened, using the name fails for that reason.
class ShortPath {
 public:
  explicit ShortPath(const std::filesystem::path& path);

  const std::filesystem::path& get() const { return name_; }
  const char* c_str() const { return name_.c_str(); }

 private:
  FileDescriptor folder_;
  std::filesystem::path name_;
};

// As std::filesystem::create_directories.
void make_folders(const std::filesystem::path& path);
// The paths of what is in a folder. Both forms are as those of std::filesystem.
std::vector<std::filesystem::path> paths_in(const std::filesystem::path& folder);
std::vector<std::filesystem::path> paths_in(const std::filesystem::path& folder, std::error_code& error);

}  // namespace skein

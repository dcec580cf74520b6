#pragma once

#include <filesystem>

#include "base/folder_lock.hh"

namespace skein {

// Gives a folder's owner every right to it, if this user can.
void unprotect_folder(const std::filesystem::path& folder);

// Removes a folder and all that is in it, however deep, even folders that an application has made
// read-only. Both forms are as those of std::filesystem::remove_all.
void remove_tree(const std::filesystem::path& folder);
void remove_tree(const std::filesystem::path& folder, std::error_code& error);

// A new folder that only this user can enter, removed with all that is in it. It is locked while in use, and
// making one removes those that killed processes left in the same parent.
class TemporaryFolder {
 public:
  explicit TemporaryFolder(const std::filesystem::path& parent);
  TemporaryFolder(const TemporaryFolder&) = delete;
  ~TemporaryFolder();

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
  std::unique_ptr<FolderLock> lock_;
};

// Or the file of a lock, which is as short-lived.
bool is_temporary_folder(const std::filesystem::path& path);

}  // namespace skein

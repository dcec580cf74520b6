#pragma once

#include <filesystem>
#include <functional>
#include <system_error>

#include "base/file_descriptor.hh"

namespace skein {

// The folder that holds a sandbox's changes, with a layer for each overlay.
class LayerStore {
 public:
  // Puts into a new layer what the kernel would not copy there.
  using Fill = std::function<void(const std::filesystem::path& written)>;

  // An empty folder. If it can hold no layer, it is covered with one in memory.
  explicit LayerStore(const std::filesystem::path& folder);

  std::filesystem::path new_folder();
  // How many bytes some copies may take that the run might never need.
  uintmax_t spare_room() const;
  // Shows `lower` at `place`, with the mode and owner of `original`. If false, see refusal().
  bool mount_overlay(const std::filesystem::path& original, const std::filesystem::path& lower,
                     const std::filesystem::path& place, const Fill& fill = {});
  std::error_code refusal() const { return refusal_; }

  FileDescriptor release() && { return std::move(folder_); }

 private:
  bool can_hold_layers();

  FileDescriptor folder_;
  unsigned count_ = 0;
  std::error_code refusal_;
};

// Makes the folders on the way to `name`, and that one, with their originals' modes.
void copy_folders(const std::filesystem::path& from, const std::filesystem::path& to,
                  const std::filesystem::path& name);

}  // namespace skein

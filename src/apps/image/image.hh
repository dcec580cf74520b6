#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "apps/image/root_folder.hh"

namespace skein {

// What an image says of how to run it. A root folder has only a digest.
struct Image {
  std::string digest;  // Of its configuration, which names its layers'.
  std::vector<std::string> entry_point, command, environment;
  std::string user, folder;  // Empty for root, and for /.
};

// Both take an OCI or `docker save` archive, or a root folder, and throw InputError with the cause.
// An archive's layers are not checked.
std::string digest_of_image(const std::filesystem::path& source);
// `root` must be new. `scratch` is made, used and removed. If it throws, it leaves neither.
Image unpack_image(const std::filesystem::path& source, const std::filesystem::path& root,
                   const std::filesystem::path& scratch, FileOwners owners = FileOwners::kDropped);

}  // namespace skein

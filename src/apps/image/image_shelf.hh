#pragma once

#include <filesystem>
#include <string>

#include "apps/image/image.hh"
#include "base/file_descriptor.hh"

namespace skein {

struct UnpackedImage {
  Image image;
  std::filesystem::path root;
  FileDescriptor use;  // While it is open, the shelf keeps the image.
};

// Gives the image of that digest, or throws InputError if `source` is needed and is another.
//
// An archive is unpacked onto `shelf`, where later runs and other processes find it by its digest. Each reads
// it through, and unpacks it again if it is damaged. Unpacking one removes any that nobody is using, if they
// came from the same path or have lain for a week. A root folder's digest leaves out its owners, so it is
// copied anew, into `own_folder`.
UnpackedImage obtain_image(const std::filesystem::path& source, const std::string& digest,
                           const std::filesystem::path& shelf, const std::filesystem::path& own_folder,
                           FileOwners owners);

}  // namespace skein

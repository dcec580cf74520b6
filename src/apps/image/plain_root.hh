#pragma once

#include <filesystem>
#include <string>

#include "apps/image/root_folder.hh"

// A root folder that stands in for an archive. Links in it are not followed, and its devices and sockets are
// left out. Both throw std::system_error if an entry cannot be read.
namespace skein {

// Of its names, modes, links' targets and files' bytes. Dates are left out, and by default owners, since they
// change when a folder is sent to another machine.
std::string digest_of_root(const std::filesystem::path& folder, FileOwners owners = FileOwners::kDropped);
// Keeps what RootFolder would of a layer.
void copy_root(const std::filesystem::path& folder, const std::filesystem::path& copy, FileOwners owners);

}  // namespace skein

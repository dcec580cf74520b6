#pragma once

#include <filesystem>
#include <vector>

#include "base/file_descriptor.hh"

// Each of these throws std::system_error, naming the place.
namespace skein {

void mount_new(const char* type, const std::filesystem::path& folder, unsigned long flags,
               const char* options = nullptr);
// With all that is mounted below `from`.
void bind_tree(const std::filesystem::path& from, const std::filesystem::path& to);
// The same, but nothing there can be written.
void bind_read_only(const std::filesystem::path& from, const std::filesystem::path& to);
// Where something is mounted, in the caller's namespace. A folder comes before what is in it.
std::vector<std::filesystem::path> mount_places();

// A handle on a file or folder, which still leads there after a mount has covered it.
FileDescriptor hold_place(const std::filesystem::path& place);
std::filesystem::path path_of_held(const FileDescriptor& place);

// Whether `path` is `folder` or is in it, by their names alone.
bool is_at_or_below(const std::filesystem::path& path, const std::filesystem::path& folder);

}  // namespace skein

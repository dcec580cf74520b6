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
// Where something is mounted, in the caller's namespace. A folder comes before what is in it.
std::vector<std::filesystem::path> mount_places();

// A handle on a file or folder, which still leads there after a mount has covered it.
FileDescriptor hold_place(const std::filesystem::path& place);
std::filesystem::path path_of_held(const FileDescriptor& place);

// The rest do not throw, but return false or no handle. They ask nothing of a file system that is mounted at
// the end of a path, so it may be hung, dead or another user's.

// A handle on `name` itself, unless the way there from `folder` leads through a link or into a mount.
FileDescriptor hold_on_same_mount(const FileDescriptor& folder, const std::filesystem::path& name);
// A copy of the mounts at and below `from`.
FileDescriptor view_of_mounts(const std::filesystem::path& from);
// A read-only one, which no later mount joins. It needs Linux 5.12.
FileDescriptor read_only_view(const std::filesystem::path& from);
bool attach_view(const FileDescriptor& view, const std::filesystem::path& to);
bool show_read_only(const std::filesystem::path& from, const std::filesystem::path& to);

// Whether `path` is `folder` or is in it, by their names alone.
bool is_at_or_below(const std::filesystem::path& path, const std::filesystem::path& folder);

}  // namespace skein

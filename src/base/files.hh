#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <system_error>

namespace skein {

// Both throw std::system_error, naming the path.
std::string read_file(const std::filesystem::path& path);
void write_file(const std::filesystem::path& path, std::string_view bytes);
// The same in one step: a crash or a full disk leaves the old bytes or the new.
void replace_file(const std::filesystem::path& path, std::string_view bytes);

// Writes every byte, or throws naming `what`.
void write_all(int fd, std::string_view bytes, std::string_view what);

// Whether there was no room, on the disk or in the user's quota.
bool is_disk_full(const std::system_error& error);

// Makes a file's bytes, or a folder's entries, outlive a power cut.
void sync_path(const std::filesystem::path& path);
void sync_descriptor(int fd, std::string_view what);

}  // namespace skein

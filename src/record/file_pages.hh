#pragma once

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <optional>

#include "base/long_path.hh"
#include "record/folder_watch.hh"

// How a FileTail reads files that are being written.
namespace skein {

inline constexpr size_t kPageBytes = 4 << 10;

// Empty if it cannot be opened.
inline FileDescriptor open_to_follow(const std::filesystem::path& path) {
  const int opened = ::open(ShortPath(path).c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK);
  return opened < 0 ? FileDescriptor{} : FileDescriptor{opened, "open " + path.string()};
}

// Nothing unless it is a regular file.
inline std::optional<FileVersion> version_now(const FileDescriptor& file) {
  struct statx facts {};
  if (!file || ::statx(file.get(), "", AT_EMPTY_PATH, kVersionFacts, &facts) < 0 || !S_ISREG(facts.stx_mode))
    return std::nullopt;
  return version_of(facts);
}

// Fewer bytes, or none, if the file will not give them.
inline std::string read_stretch(const FileDescriptor& file, uint64_t offset, size_t size) {
  std::string bytes(size, '\0');
  bytes.resize(std::max<ssize_t>(0, ::pread(file.get(), bytes.data(), size, static_cast<off_t>(offset))));
  return bytes;
}

inline uint64_t digest_of_page(std::string_view page) { return XXH3_64bits(page.data(), page.size()); }

}  // namespace skein

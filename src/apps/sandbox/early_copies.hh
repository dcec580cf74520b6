#pragma once

#include <filesystem>
#include <vector>

#include "apps/sandbox/spec.hh"
#include "base/file_descriptor.hh"

namespace skein {

// An overlay copies a file when it is first opened for writing. Its other names, and mappings made until
// then, stay with the original and miss the change. So this has files copied before any program runs.
// A copy misses what programs outside the run write, so a file that is open to those is copied only if it has
// several names.
class EarlyCopies {
 public:
  enum class Of : uint8_t { kWatchedOrLinkedFiles, kLinkedFiles };

  EarlyCopies(const ScratchSpec& spec, Of which, uintmax_t room);

  // `place` has just had an overlay mounted on it. Each call spends from the same bounds.
  void make(const FileDescriptor& original, const std::filesystem::path& place);

 private:
  struct File {
    uintmax_t bytes = 0;
    std::vector<std::filesystem::path> names;
    bool is_read_only = false;  // A run can still make it writable.
  };

  bool may_change_outside(const std::filesystem::path& file) const;
  std::vector<File> files_below(const FileDescriptor& original, const std::filesystem::path& place);

  const ScratchSpec& spec_;
  Of which_;
  uintmax_t bytes_left_, read_only_bytes_left_;
  size_t looks_left_;
};

}  // namespace skein

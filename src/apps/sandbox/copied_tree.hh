#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <map>

namespace skein {

// Copies of some of the machine's files, each under its whole path below one root. It remembers what it put
// there, so it can tell later what others have added or changed. Paths are the originals', with no link on
// the way. A refused write throws std::system_error.
class CopiedTree {
 public:
  explicit CopiedTree(std::filesystem::path root) : root_(std::move(root)) {}

  std::filesystem::path place_of(const std::filesystem::path& path) const;

  // A folder without its entries, a file, a link or a FIFO. Names of one file stay so. Any other kind is left
  // out, as is an entry that has gone or that this user may not read.
  void copy(const std::filesystem::path& path);
  // Unless something is there already.
  void add_empty(const std::filesystem::path& path, bool is_folder);
  // Gives copied folders their modes and dates, after which nothing can be added.
  void finish();

  // Leaves only what is new or changed. Whatever that is below `folder` moves to `to`, and the rest to
  // `rest_to`. Returns the first error.
  std::error_code move_changes(const std::filesystem::path& folder, const std::filesystem::path& to,
                               const std::filesystem::path& rest_to) const;

 private:
  struct Given {
    mode_t kind = 0;
    off_t size = 0;
    timespec date{};
    uint64_t digest = 0;
  };

  void note(const std::filesystem::path& path, uint64_t digest = 0);
  bool is_unchanged(const std::filesystem::path& path) const;

  std::filesystem::path root_;
  std::map<std::filesystem::path, Given> given_;
  std::map<std::pair<dev_t, ino_t>, std::filesystem::path> first_names_;
  std::map<std::filesystem::path, struct stat, std::greater<>> folders_;  // Each after what is in it.
};

}  // namespace skein

#pragma once

#include <filesystem>
#include <set>
#include <span>
#include <string>
#include <vector>

namespace skein {

// The files that skein wrote into a user's folder, each with a digest of what it wrote. The list is kept in
// the folder. An "entry" is a name in the folder, with all that is under it. Callers see to locking.
class OwnFiles {
 public:
  static constexpr const char* kListFile = ".skein.sums";

  using Lines = std::set<std::pair<std::string, std::string>>;  // A relative path, and a digest.

  // Syncs these entries of a draft, and takes their digests. They may not change afterwards.
  static Lines seal(const std::filesystem::path& draft, const std::vector<std::string>& entries);

  explicit OwnFiles(std::filesystem::path folder);

  // Those that it lists, and that hold only what skein wrote. A file older than the list is not read.
  std::set<std::string> entries() const;

  // Throws InputError, ending in `remedy`, unless all that there is of these entries is as skein wrote it.
  void check(std::span<const std::string> entries, std::string_view remedy) const;
  // Removes `entries`, in that order, and moves in all that `draft` holds, with the first of `entries` last.
  // It checks them first. However far it gets, what it leaves is listed, even after a power cut.
  void replace(std::span<const std::string> entries, const std::filesystem::path& draft,
               std::string_view remedy, Lines sealed = {});

 private:
  bool is_listed(const std::string& path) const;
  bool is_as_written(const std::string& path) const;
  void write_list() const;

  std::filesystem::path folder_;
  Lines lines_;
};

// The names in a folder, but for skein's list and temporary folders.
std::vector<std::string> entries_in(const std::filesystem::path& folder);

}  // namespace skein

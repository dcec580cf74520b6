#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace skein {

// What releases 0.3.1 and 0.4.0 noted of their runs: the digests of the files that commands named.
class EarlierNotes {
 public:
  explicit EarlierNotes(std::filesystem::path folder) : folder_(std::move(folder)) {}

  void add(const std::string& run, std::string_view text);

  // Once all have been added. Whether its notes are lost, or a file that is no output was written during it.
  bool is_spoiled(const std::string& run) const;
  // As commands spelled them.
  std::set<std::string> names() const;
  // The files that it read, and that are no longer so.
  std::set<std::string> changed_since(const std::string& run);

 private:
  struct Noted {
    std::string name, digest;
    char use = 0;
  };

  std::filesystem::path path_of(const std::string& name) const;

  std::filesystem::path folder_;
  std::map<std::string, std::vector<Noted>> by_run_;
  std::set<std::string> lost_, steady_, made_;
  std::map<std::string, std::string> digests_;  // As files are now.
};

}  // namespace skein

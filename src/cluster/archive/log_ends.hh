#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "record/run_records.hh"

namespace skein {

// What a full disk refused of applications' standard output and error. It waits in its host's memory until
// the folder that it belongs to is stored. Thread-safe.
class LogEnds {
 public:
  using Pieces = std::shared_ptr<const std::vector<FilePiece>>;

  void keep(const std::filesystem::path& folder, const std::vector<FilePiece>& pieces) {
    const std::lock_guard lock(mutex_);
    pieces_[folder] = std::make_shared<std::vector<FilePiece>>(pieces);
  }
  // Null if there are none.
  Pieces find(const std::filesystem::path& folder) const {
    const std::lock_guard lock(mutex_);
    const auto found = pieces_.find(folder);
    return found == pieces_.end() ? nullptr : found->second;
  }
  void forget(const std::filesystem::path& folder) {
    const std::lock_guard lock(mutex_);
    pieces_.erase(folder);
  }

 private:
  mutable std::mutex mutex_;
  std::map<std::filesystem::path, Pieces> pieces_;
};

}  // namespace skein

#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_descriptor.hh"
#include "record/block.hh"
#include "record/folder_watch.hh"

namespace skein {

// Follows the regular files under a folder while they are written, as a part with no header. What cannot be
// read is passed over. A MirrorIndex reads such a part.
class FileTail {
 public:
  FileTail(HostId host, std::filesystem::path folder);

  // Returns the block of what has changed, if anything has or a second has passed: about `most` bytes at
  // most, or one rewritten file of up to 1 MiB, whole. The files that lack least go first, and one that is
  // left out moves up.
  std::string catch_up(const FolderLook& look, uint64_t most);

 private:
  struct Followed {
    FileVersion version;
    uint64_t sent = 0;
    std::vector<uint64_t> digests;  // Of each page that was sent. The last page may be short.
    std::string short_page;
    // Pages that have not been compared since the file last changed, counted from the next in turn.
    size_t unchecked = 0, next_to_check = 0;
    size_t next_to_sweep = 0, restless_page = 0;  // The second is where a sweep last found a change.
    bool was_rewritten = false;
    // It has been replaced before it was all sent. The rest of each version is then held, and sent to its
    // end.
    bool outruns_copy = false;
    std::string held;  // The end of `version`.
    bool is_to_resend = false;
    std::optional<std::pair<uint64_t, FileState::Copy>> told;
    int turns_waited = 0;

    // The page as the file has it now, if that is not what was sent.
    std::optional<std::string> changed_page(const FileDescriptor& file, size_t page) const;
    bool is_rewritten(const FileDescriptor& file, const FileVersion& now) const;
    FileState::Copy state(const FileVersion& now) const;
    void extend(std::string_view bytes);
  };

  // New paths, by old ones.
  using Renames = std::map<std::string, std::string>;

  Renames find_renames(const FolderLook& look) const;
  // These two return how many bytes they took.
  uint64_t remove_missing(const FolderLook& look, const Renames& renames, uint64_t most);
  uint64_t move(const Renames& renames);
  void sweep(const FolderLook& look);
  // Says how far the copy of that version has got. Returns how many bytes it took.
  uint64_t tell(const std::string& path, const FileVersion& version);
  void hold_rest(Followed& known, const FileDescriptor& file) const;
  // These return how many bytes they took: none if the file has to wait.
  uint64_t follow(const std::string& path, const FileVersion& seen, uint64_t most, bool is_first);
  uint64_t send_held(const std::string& path, uint64_t most);
  uint64_t patch(const std::string& path, const FileDescriptor& file, bool has_changed, uint64_t most);

  const std::filesystem::path folder_;
  BlockEncoder encoder_;
  std::map<std::string, Followed> files_;
  size_t pages_to_check_ = 0;  // In this turn.
  std::string last_swept_;
  std::optional<RunTime> last_block_;
};

}  // namespace skein

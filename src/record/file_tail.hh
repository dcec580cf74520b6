#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_descriptor.hh"
#include "record/block.hh"
#include "record/folder_watch.hh"

namespace skein {

// Follows the regular files under a folder while they are written, as a part with no header. What cannot be
// read is passed over. A MirrorIndex reads such a part.
//
// A file that grows is sent piece by piece. One that changes in place, such as a database, is read over until
// two readings agree, with its journal and if possible its whole folder. What differs then goes in one block,
// so the mirror has them as a crash at that instant would have left them.
class FileTail {
 public:
  FileTail(HostId host, std::filesystem::path folder, bool is_remade = false);

  // Returns the block of what has changed, if anything has or a second has passed: about `most` bytes at
  // most, or more for what must go in one block. The files that lack least go first, and one that is
  // left out moves up.
  std::string catch_up(const FolderLook& look, uint64_t most);

 private:
  // How a file differs from what was sent.
  struct Change {
    FileVersion version;
    bool is_anew = false, is_compared = false;
    std::map<size_t, std::string> pages;
    std::string rest;

    bool operator==(const Change&) const = default;
  };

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
    bool changes_in_place = false;
    bool changes_within = false;  // Not only in its first and last pages.
    bool is_journalled = false;   // It has had a journal, or is one.
    bool is_mixed = false;        // It has changed in place since some of it was sent.
    bool is_proven = false;       // All that was sent has been seen in the file at one time.

    // The page as the file has it now, if that is not what was sent.
    std::optional<std::string> changed_page(const FileDescriptor& file, size_t page) const;
    bool is_rewritten(const FileDescriptor& file, const FileVersion& now) const;
    FileState::Copy state(const FileVersion& now) const;
    void extend(std::string_view bytes);
    // All but its `rest`.
    Change change_to(const FileDescriptor& file, const FileVersion& now, uint64_t most) const;
    void compare(const FileDescriptor& file, Change& change, uint64_t most) const;
  };

  struct Reading {
    std::map<std::string, Change> files;
    bool is_whole = true;
    // If there was too much: the file with most, and whether that is mostly what it has grown by.
    std::string largest;
    bool has_grown = false;
  };
  using Paths = std::vector<std::string>;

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
  void prove(Followed& known, const FileDescriptor& file) const;
  // With `afresh`, the file's ends are compared, and all its other pages become due.
  void look_for_change_in_place(Followed& known, const FileDescriptor& file, uint64_t size,
                                bool afresh) const;
  bool needs_one_instant(const std::string& path);

  // file_tail_instants.cc
  // The file whose journal this is, if the look has it, or else the path itself.
  static std::string journals_owner(const std::string& path, const FolderLook& look);
  uint64_t follow_by_instants(const std::string& owner, const FolderLook& look, uint64_t most, bool is_first);
  std::optional<uint64_t> send_folder(const std::string& folder, const FolderLook& look, uint64_t most);
  // Whether a long file among those paths has gone since the look. Only the next can tell if it was renamed.
  bool lacks_a_long_file(const Reading& reading, const Paths& known_paths, const FolderLook& look) const;
  Reading read_one_instant(const std::function<Paths()>& list, uint64_t most) const;
  Reading read_changes(const Paths& paths, uint64_t most) const;
  // Those of `known_paths` that the reading lacks are removed.
  uint64_t send(const Reading& reading, const Paths& known_paths, bool is_whole_folder);
  uint64_t send(const std::string& path, const Change& change);
  Paths known_under(const std::string& folder) const;

  const std::filesystem::path folder_;
  const bool is_remade_;
  BlockEncoder encoder_;
  std::map<std::string, Followed> files_;
  // Of this turn.
  size_t long_files_ = 0;  // That are not known to be whole.
  uint64_t turns_most_ = 0;
  std::set<std::string> read_at_once_;  // The folders and files that have been tried.
  std::set<std::string> sent_at_once_;

  std::string last_swept_;
  std::optional<RunTime> last_block_;
};

}  // namespace skein

#include "record/file_tail.hh"

#include <algorithm>
#include <cmath>

#include "base/file_descriptor.hh"
#include "record/file_pages.hh"
#include "record/mirror_index.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

// Headers and trailers change most, so the pages at a long file's ends are compared at each change, and the
// others in turn. The long files share a turn's pages. Growth explains a new time, so it gets fewer.
constexpr size_t kEdgePages = 16, kPagesCheckedPerTurn = 4096, kPagesCheckedIfGrown = 256;
// Of all files' bytes, in memory.
constexpr uint64_t kMostHeld = 128 << 20;

// In one turn, of the files that seem unchanged.
constexpr size_t kFilesSwept = 64, kPagesSwept = 256;
// So that a mirror knows until when it was up to date.
constexpr Nanos kLongestSilence = std::chrono::seconds{1};

// Of paths, in one turn. Further files are sent anew.
constexpr size_t kMostRenamed = 4 << 20;

}  // namespace

std::optional<std::string> FileTail::Followed::changed_page(const FileDescriptor& file, size_t page) const {
  std::string bytes = read_stretch(file, page * kPageBytes, std::min(kPageBytes, sent - page * kPageBytes));
  return digest_of_page(bytes) == digests[page] ? std::nullopt : std::optional(std::move(bytes));
}

bool FileTail::Followed::is_rewritten(const FileDescriptor& file, const FileVersion& now) const {
  if (sent == 0) return false;
  if (is_to_resend || now.inode != version.inode || now.size < sent) return true;
  const size_t pages = digests.size();
  const auto has_changed = [&](size_t page) { return changed_page(file, page).has_value(); };
  if (now.size > kCheapToResend)
    return !is_journalled && has_changed(pages / 4) && has_changed(pages / 2) && has_changed(pages - 1);
  for (size_t page = 0; page < pages; ++page) {
    if (has_changed(page)) return true;
  }
  return false;
}

FileState::Copy FileTail::Followed::state(const FileVersion& now) const {
  if (is_to_resend || is_mixed || version != now || sent < now.size) return FileState::Copy::kBehind;
  return unchecked > 0 ? FileState::Copy::kUnchecked : FileState::Copy::kWhole;
}

void FileTail::Followed::extend(std::string_view bytes) {
  if (!short_page.empty()) digests.pop_back();
  const std::string end = short_page + std::string(bytes);
  for (size_t at = 0; at < end.size(); at += kPageBytes)
    digests.push_back(digest_of_page(std::string_view(end).substr(at, kPageBytes)));
  short_page = end.substr(end.size() / kPageBytes * kPageBytes);
  sent += bytes.size();
}

FileTail::FileTail(HostId host, fs::path folder, bool is_remade)
    : folder_(std::move(folder)), is_remade_(is_remade) {
  encoder_.add(PartStart{.host = host});
}

FileTail::Renames FileTail::find_renames(const FolderLook& look) const {
  std::map<uint64_t, std::string> gone;
  for (const auto& [path, known] : files_) {
    const auto found = look.files.find(path);
    if (known.sent > 0 && (found == look.files.end() || found->second.inode != known.version.inode))
      gone[known.version.inode] = path;
  }
  Renames renames;
  size_t bytes = 0;
  for (const auto& [path, version] : look.files) {
    const auto old = gone.extract(version.inode);
    if (!old || bytes > kMostRenamed) continue;
    if (const auto replaced = files_.find(path); replaced != files_.end() && !replaced->second.held.empty())
      continue;
    // A new file may have been given the inode of one that was removed. If it has moved on since the look,
    // only the time of its creation can tell.
    const Followed& known = files_.at(old.mapped());
    const FileDescriptor file = open_to_follow(folder_ / path);
    const size_t pages = known.digests.size();
    const std::optional<FileVersion> now = version_now(file);
    const bool is_same = now && now->inode == version.inode
                             ? !known.changed_page(file, pages / 2) && !known.changed_page(file, pages / 4)
                             : version.created == known.version.created;
    if (!is_same) continue;
    renames[old.mapped()] = path;
    bytes += old.mapped().size() + path.size();
  }
  return renames;
}

uint64_t FileTail::move(const Renames& renames) {
  uint64_t taken = 0;
  std::map<std::string, Followed> moved;
  for (const auto& [from, to] : renames) {
    moved[to] = std::move(files_.extract(from).mapped());
    encoder_.add(FileMove{from, moved[to].version.inode, false});
    taken += from.size() + to.size();
  }
  for (auto& [to, known] : moved) {
    encoder_.add(FileMove{to, known.version.inode, true});
    if (const Followed& replaced = files_[to]; replaced.sent > 0) {
      known.outruns_copy |= replaced.outruns_copy || replaced.sent < replaced.version.size;
      known.told.reset();  // The holder keeps the replaced one until it hears that this one is whole.
      // A holder with no room for both has refused the draft, and will take it in the other's place.
      known.is_to_resend = known.version.size <= kCheapToResend;
    }
    files_[to] = std::move(known);
  }
  return taken;
}

uint64_t FileTail::remove_missing(const FolderLook& look, const Renames& renames, uint64_t most) {
  uint64_t taken = 0;
  for (auto file = files_.begin(); file != files_.end() && taken < most;) {
    const bool stays = look.files.contains(file->first) || renames.contains(file->first);
    const std::string owner = journals_owner(file->first, look);
    if (!stays && owner != file->first) files_[owner].is_mixed = files_[owner].is_journalled = true;
    if (stays || owner != file->first) {
      ++file;
      continue;
    }
    encoder_.add(FilePiece{file->first, FilePiece::kRemoved});
    taken += file->first.size();
    file = files_.erase(file);
  }
  return taken;
}

std::string FileTail::catch_up(const FolderLook& look, uint64_t most) {
  long_files_ = 0;
  turns_most_ = most;
  read_at_once_.clear();
  sent_at_once_.clear();
  const Renames renames = find_renames(look);
  uint64_t taken = remove_missing(look, renames, most);
  // Not before all removals, since a file may be in the place of a new path's folder.
  if (taken < most) taken += move(renames);

  sweep(look);

  std::multimap<double, std::string> lacking;
  for (const auto& [path, version] : look.files) {
    const Followed& known = files_[path];
    if (known.state(version) == FileState::Copy::kWhole &&
        known.told == std::pair{version.size, FileState::Copy::kWhole})
      continue;
    long_files_ += version.size > kCheapToResend && !is_log_path(path) ? 1 : 0;
    const uint64_t kept = known.was_rewritten ? 0 : std::min(known.sent, version.size);
    lacking.emplace(std::ldexp(static_cast<double>(version.size - kept + 1), -known.turns_waited), path);
  }
  const uint64_t for_names = taken;
  for (const auto& [rank, path] : lacking) {
    if (sent_at_once_.contains(path)) continue;
    Followed& known = files_[path];
    const FileVersion& seen = look.files.at(path);
    const std::string owner = journals_owner(path, look);
    if (owner != path) known.is_journalled = files_[owner].is_journalled = true;
    uint64_t bytes = 0;
    if (taken < most && !known.held.empty()) {
      bytes = send_held(path, most - taken);
      tell(path, known.version);
      if (known.version != seen) tell(path, seen);
    } else if (taken < most && needs_one_instant(path)) {
      bytes = follow_by_instants(owner, look, most - taken, taken == for_names);
    } else if (taken < most) {
      bytes = follow(path, seen, most - taken, taken == for_names);
      if (bytes > 0) tell(path, known.version);  // Which may be later than the look's.
    }
    if (!sent_at_once_.contains(path)) known.turns_waited = bytes > 0 ? 0 : known.turns_waited + 1;
    taken += bytes;
  }
  uint64_t told = 0, untold = 0;
  for (const auto& [rank, path] : lacking) {
    if (sent_at_once_.contains(path)) continue;
    const Followed& known = files_[path];
    const FileVersion& version = look.files.at(path);
    if (known.turns_waited == 0 || known.told == std::pair{version.size, known.state(version)}) continue;
    if (told < most) {
      told += tell(path, version);
    } else {
      ++untold;
    }
  }
  if (taken + told == 0 && (!last_block_ || look.time < *last_block_ + kLongestSilence)) return {};
  last_block_ = look.time;
  encoder_.add(FilesLook{look.number, look.time, untold, is_remade_, true});
  return encoder_.seal();
}

uint64_t FileTail::tell(const std::string& path, const FileVersion& version) {
  Followed& known = files_[path];
  known.told = {version.size, known.state(version)};
  // A sweep takes many turns over a long file, which may have changed ahead of it or behind it.
  const bool is_in_doubt =
      version.size > kCheapToResend && !is_log_path(path) && known.state(version) == FileState::Copy::kWhole;
  // A recording whose header is of another instant than its end is just what a crash leaves.
  const bool is_recording = version.size > kCheapToResend && !known.changes_within && !known.is_journalled;
  encoder_.add(FileState{path, version.size, is_in_doubt ? FileState::Copy::kUnchecked : known.state(version),
                         known.is_mixed && !known.is_proven && !is_recording});
  return path.size();
}

// A file's time does not show every change: Linux sets it only at the first store to a mapped page, and only
// once in a clock tick. So the pages that were sent are compared in turn, and a file that differs counts as
// changed.
void FileTail::sweep(const FolderLook& look) {
  size_t pages_left = kPagesSwept, files_left = kFilesSwept;
  auto each = look.files.upper_bound(last_swept_);
  for (size_t count = 0; count < look.files.size() && files_left > 0 && pages_left > 1; ++count, ++each) {
    if (each == look.files.end()) each = look.files.begin();
    const auto& [path, version] = *each;
    Followed& known = files_[path];
    const size_t pages = known.digests.size();
    if (pages == 0 || is_log_path(path) || known.state(version) == FileState::Copy::kBehind) continue;
    last_swept_ = path;
    --files_left;
    const FileDescriptor file = open_to_follow(folder_ / path);
    if (!file) continue;
    size_t page = known.restless_page % pages;
    bool has_changed = known.changed_page(file, page).has_value();
    for (size_t share = std::min(pages - 1, pages_left / 2); share > 0 && !has_changed;
         --share, --pages_left) {
      page = known.next_to_sweep++ % pages;
      has_changed = known.changed_page(file, page).has_value();
    }
    if (!has_changed) continue;
    known.restless_page = known.next_to_check = page;
    known.version.modified = ~version.modified;
  }
}

uint64_t FileTail::follow(const std::string& path, const FileVersion& seen, uint64_t most, bool is_first) {
  const FileDescriptor file = open_to_follow(folder_ / path);
  const std::optional<FileVersion> now = version_now(file);
  if (!now) return 0;
  const FileVersion& version = *now;
  Followed& known = files_[path];
  // The file that was sent may have been renamed since the look, and only the next look can tell.
  const bool is_replaced = version.inode != seen.inode;
  if (is_replaced && known.sent > 0 && known.version.inode == seen.inode) return 0;
  const bool has_changed = known.is_to_resend || known.version != version;
  known.was_rewritten = has_changed && known.is_rewritten(file, version);
  if (known.was_rewritten) {
    // Its beginning alone would replace a whole copy, perhaps at every turn.
    if (version.size <= kCheapToResend && version.size > most) {
      if (!is_first) return 0;
      most = version.size;
    }
    known = {.restless_page = known.restless_page,
             .was_rewritten = true,
             .outruns_copy = known.outruns_copy || known.sent < known.version.size,
             .changes_in_place = known.changes_in_place,
             .is_journalled = known.is_journalled};
  }
  known.is_mixed |= known.is_journalled || (known.changes_in_place && has_changed && known.sent > 0);
  known.version = version;
  if (known.sent == 0) known.unchecked = 0;

  const uint64_t wanted = std::min(most, version.size - std::min(version.size, known.sent));
  if (wanted == 0 && version.size > 0) return 0;
  const FilePiece piece{path, known.sent, read_stretch(file, known.sent, wanted)};
  encoder_.add(piece);
  known.extend(piece.bytes);
  known.is_proven = known.unchecked == 0 && !known.is_mixed;
  // Otherwise it has been compared just before.
  if ((piece.offset == 0 || !has_changed) && !is_log_path(path)) prove(known, file);
  // One that has changed in place since the look is still being written.
  if (known.outruns_copy && !known.is_mixed && (is_replaced || version == seen)) hold_rest(known, file);
  return path.size() + piece.bytes.size();
}

void FileTail::hold_rest(Followed& known, const FileDescriptor& file) const {
  if (known.sent >= known.version.size) return;
  const uint64_t rest = known.version.size - known.sent;
  uint64_t all = rest;
  for (const auto& [path, other] : files_) all += other.held.size();
  if (all > kMostHeld) return;
  std::string bytes = read_stretch(file, known.sent, rest);
  if (bytes.size() < rest || version_now(file) != known.version) return;
  // Only a second reading shows a store through a mapping.
  for (size_t page = 0; page < known.digests.size(); ++page) {
    if (known.changed_page(file, page)) return;
  }
  for (size_t at = 0; at < rest; at += kCheapToResend) {
    const std::string_view some = std::string_view(bytes).substr(at, kCheapToResend);
    if (read_stretch(file, known.sent + at, some.size()) != some) return;
  }
  known.held = std::move(bytes);
  known.is_proven = true;
}

uint64_t FileTail::send_held(const std::string& path, uint64_t most) {
  Followed& known = files_[path];
  const uint64_t rest = known.version.size - known.sent;
  const FilePiece piece{path, known.sent, known.held.substr(known.held.size() - rest, most)};
  encoder_.add(piece);
  known.extend(piece.bytes);
  if (known.sent == known.version.size) std::string().swap(known.held);
  return path.size() + piece.bytes.size();
}

// A store through a mapping leaves the file's time as it is, even between two pieces or within one.
void FileTail::prove(Followed& known, const FileDescriptor& file) const {
  known.is_proven = false;
  look_for_change_in_place(known, file, known.version.size, true);
}

void FileTail::look_for_change_in_place(Followed& known, const FileDescriptor& file, uint64_t size,
                                        bool afresh) const {
  const size_t pages = known.digests.size();
  const auto check = [&](size_t page) {
    if ((known.is_mixed && known.changes_within) || !known.changed_page(file, page)) return;
    known.changes_in_place = known.is_mixed = true;
    known.changes_within |= page > 0 && page + 1 < pages;
  };
  if (afresh) {
    const bool is_short = size <= kCheapToResend;
    known.unchecked = is_short ? 0 : pages;
    for (size_t at = 0; 2 * at < pages && (is_short || at < kEdgePages); ++at) {
      check(at);
      check(pages - 1 - at);
    }
  }
  const size_t all = size > known.sent ? kPagesCheckedIfGrown : kPagesCheckedPerTurn;
  for (size_t share = std::max(kEdgePages, all / std::max<size_t>(1, long_files_));
       share > 0 && known.unchecked > 0; --share, --known.unchecked) {
    known.next_to_check %= pages;
    check(known.next_to_check++);
  }
  known.is_proven |= known.unchecked == 0 && !known.is_mixed;
}

// A long file that is written anew is sent as its next version, however many turns that takes.
bool FileTail::needs_one_instant(const std::string& path) {
  Followed& known = files_[path];
  if (known.is_journalled) return true;
  if ((known.sent == 0 && !known.changes_in_place) || is_log_path(path)) return false;
  const FileDescriptor file = open_to_follow(folder_ / path);
  const std::optional<FileVersion> now = version_now(file);
  if (!now || now->inode != known.version.inode) return known.changes_in_place = false;
  if (!known.changes_in_place || (known.is_mixed && !known.changes_within))
    look_for_change_in_place(known, file, now->size, known.version != *now || known.is_mixed);
  return known.changes_in_place && (now->size <= kCheapToResend || !known.is_rewritten(file, *now));
}

}  // namespace skein

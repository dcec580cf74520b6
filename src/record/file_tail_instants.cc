#include <algorithm>
#include <chrono>

#include "record/file_pages.hh"
#include "record/file_tail.hh"
#include "record/mirror_index.hh"

// The functions of FileTail that send files as they were at one instant.
namespace skein {
namespace {

// One block may take this many turns' bytes.
constexpr uint64_t kTurnsAtOnce = 16;
constexpr std::chrono::milliseconds kLongestSearch{20};
// A longer file is compared only if its time has changed.
constexpr uint64_t kCheapToCompare = 16 << 20;
constexpr size_t kPagesAtOnce = 64;

}  // namespace

std::string FileTail::journals_owner(const std::string& path, const FolderLook& look) {
  for (const std::string_view ending : kJournalEndings) {
    if (!path.ends_with(ending)) continue;
    if (std::string owner = path.substr(0, path.size() - ending.size()); look.files.contains(owner))
      return owner;
  }
  return path;
}

FileTail::Paths FileTail::known_under(const std::string& folder) const {
  Paths paths;
  for (auto each = files_.lower_bound(folder); each != files_.end() && each->first.starts_with(folder);
       ++each)
    paths.push_back(each->first);
  return paths;
}

uint64_t FileTail::follow_by_instants(const std::string& owner, const FolderLook& look, uint64_t most,
                                      bool is_first) {
  if (!read_at_once_.insert(owner).second) return 0;
  const auto send_a_piece = [&](const std::string& path) {
    const auto seen = look.files.find(path);
    const uint64_t bytes = seen == look.files.end() ? 0 : follow(path, seen->second, most, is_first);
    if (bytes > 0) tell(path, files_[path].version);
    return bytes;
  };
  const Followed& known = files_[owner];
  if (!known.is_journalled && known.version.size > known.sent + most) return send_a_piece(owner);

  const uint64_t most_at_once = kTurnsAtOnce * turns_most_ + (is_first ? kCheapToResend : 0);
  const std::string folder = owner.substr(0, owner.find('/') + 1);
  if (const std::optional<uint64_t> bytes = send_folder(folder, look, most_at_once)) return *bytes;

  Paths paths{owner};
  for (const std::string_view ending : kJournalEndings) paths.push_back(owner + std::string(ending));
  const Reading reading = read_one_instant([&] { return paths; }, most_at_once);
  if (reading.is_whole)
    return lacks_a_long_file(reading, paths, look) ? 0 : send(reading, paths, folder.empty());
  if (reading.largest.empty()) {
    // A recording that never rests is followed as it grows, with its header. It is then of no one instant.
    const uint64_t size = look.files.at(owner).size;
    if (known.is_journalled || size <= std::max(known.sent, kCheapToResend)) return 0;
    const uint64_t bytes = send_a_piece(owner);
    if (bytes == 0 || known.changes_within || known.sent < kPageBytes) return bytes;
    const std::optional<std::string> header = known.changed_page(open_to_follow(folder_ / owner), 0);
    if (known.is_mixed && header && header->size() == kPageBytes) {
      encoder_.add(FilePatch{owner, 0, *header});
      files_[owner].digests[0] = digest_of_page(*header);
    }
    return bytes;
  }
  if (!reading.has_grown && !is_first) return 0;
  files_[reading.largest].is_to_resend = !reading.has_grown;
  return send_a_piece(reading.largest);
}

std::optional<uint64_t> FileTail::send_folder(const std::string& folder, const FolderLook& look,
                                              uint64_t most) {
  if (folder.empty() || !read_at_once_.insert(folder).second) return std::nullopt;
  for (const std::string& path : known_under(folder)) {
    if (files_[path].sent > kCheapToCompare) needs_one_instant(path);  // It is compared only if it does.
  }
  const auto list = [&] {
    const std::shared_ptr<const FolderLook> now = FolderWatch(folder_ / folder).look({});
    Paths paths;
    for (const auto& [name, version] : now->files) paths.push_back(folder + name);
    for (const std::string& path : known_under(folder)) {  // Which may only be out of reach.
      if (!now->files.contains(path.substr(folder.size()))) paths.push_back(path);
    }
    return paths;
  };
  const Reading reading = read_one_instant(list, most);
  const Paths known_paths = known_under(folder);
  if (!reading.is_whole || lacks_a_long_file(reading, known_paths, look)) return std::nullopt;
  return send(reading, known_paths, true);
}

bool FileTail::lacks_a_long_file(const Reading& reading, const Paths& known_paths,
                                 const FolderLook& look) const {
  return std::ranges::any_of(known_paths, [&](const std::string& path) {
    const auto seen = look.files.find(path);
    if (seen == look.files.end() || !files_.contains(path) || journals_owner(path, look) != path)
      return false;
    const Followed& known = files_.at(path);
    const auto read = reading.files.find(path);
    return known.sent > kCheapToResend && known.version.inode == seen->second.inode &&
           (read == reading.files.end() || read->second.version.inode != known.version.inode);
  });
}

// If two readings agree, the files were so in between. Their times alone would not show that: see sweep().
FileTail::Reading FileTail::read_one_instant(const std::function<Paths()>& list, uint64_t most) const {
  Reading last = read_changes(list(), most);
  const auto deadline = std::chrono::steady_clock::now() + kLongestSearch;
  while (last.largest.empty()) {
    Reading next = read_changes(list(), most);
    if (last.is_whole && next.is_whole && next.files == last.files) return next;
    if (std::chrono::steady_clock::now() > deadline) return {.is_whole = false};
    last = std::move(next);
  }
  return last;
}

// It gives up as soon as the file's time changes, or more than `most` bytes differ.
void FileTail::Followed::compare(const FileDescriptor& file, Change& change, uint64_t most) const {
  for (size_t first = 0; first < digests.size(); first += kPagesAtOnce) {
    if (change.pages.size() * kPageBytes > most || version_now(file) != change.version) return;
    const uint64_t offset = first * kPageBytes;
    const std::string bytes = read_stretch(file, offset, std::min(kPagesAtOnce * kPageBytes, sent - offset));
    for (size_t at = 0; at * kPageBytes < bytes.size(); ++at) {
      const std::string_view page = std::string_view(bytes).substr(at * kPageBytes, kPageBytes);
      if (digest_of_page(page) != digests[first + at]) change.pages[first + at] = page;
    }
  }
}

FileTail::Change FileTail::Followed::change_to(const FileDescriptor& file, const FileVersion& now,
                                               uint64_t most) const {
  Change change{.version = now};
  const bool is_short = now.size <= kCheapToResend;
  change.is_anew = is_to_resend || now.inode != version.inode || now.size < sent;
  change.is_compared = changes_in_place || is_journalled
                           ? now != version || is_mixed || sent <= kCheapToCompare
                           : now != version && sent <= kCheapToCompare;
  if (!change.is_anew && change.is_compared) compare(file, change, most);
  change.is_anew = change.is_anew || (is_short && !change.pages.empty());
  if (change.is_anew) change.pages.clear();
  return change;
}

FileTail::Reading FileTail::read_changes(const Paths& paths, uint64_t most) const {
  static const Followed kUnknown;
  Reading reading;
  uint64_t bytes = 0, largest_bytes = 0;
  Reading too_much{.is_whole = false};
  for (const std::string& path : paths) {
    const FileDescriptor file = open_to_follow(folder_ / path);
    const bool is_refused = !file && !means_no_file(errno);
    const Followed& known = files_.contains(path) ? files_.at(path) : kUnknown;
    if (is_refused && known.sent > 0) return {.is_whole = false};  // To leave it out would remove its copy.
    const std::optional<FileVersion> now = version_now(file);
    if (!now) continue;
    Change& change = reading.files[path] = known.change_to(file, *now, most - bytes);
    const uint64_t kept = change.is_anew ? 0 : known.sent, rest = now->size - kept;
    const uint64_t own = rest + change.pages.size() * kPageBytes;
    if (own > largest_bytes) {
      largest_bytes = own;
      too_much.largest = path;
      too_much.has_grown = kept == known.sent && 2 * rest > own;
    }
    if ((bytes += own) > most) return too_much;
    change.rest = read_stretch(file, kept, rest);
    if (change.rest.size() < rest || version_now(file) != now) return {.is_whole = false};
  }
  reading.is_whole = ::access(folder_.c_str(), F_OK) == 0;  // It goes only with its disk.
  return reading;
}

uint64_t FileTail::send(const Reading& reading, const Paths& known_paths, bool is_whole_folder) {
  uint64_t taken = 0;
  for (const std::string& path : known_paths) {
    const auto known = files_.find(path);
    const auto read = reading.files.find(path);
    // A holder would keep a journal that is replaced by an empty one, to fall back on.
    if (known == files_.end() ||
        (read != reading.files.end() && !(read->second.is_anew && known->second.is_journalled)))
      continue;
    encoder_.add(FilePiece{path, FilePiece::kRemoved});
    taken += path.size();
    sent_at_once_.insert(path);
    if (read == reading.files.end()) files_.erase(known);
  }
  for (const auto& [path, change] : reading.files) {
    taken += send(path, change);
    Followed& known = files_[path];
    // It may be of another instant than the rest of its folder, and so is read again.
    if (!is_whole_folder && !known.is_journalled) known.unchecked = 1;
    if (known.told != std::pair{known.version.size, known.state(known.version)})
      taken += tell(path, known.version);
    sent_at_once_.insert(path);
  }
  return taken;
}

uint64_t FileTail::send(const std::string& path, const Change& change) {
  Followed& known = files_[path];
  const bool is_in_place = !change.pages.empty() ||
                           (change.is_anew && known.sent > 0 && change.version.inode == known.version.inode);
  if (change.is_anew)
    known = {.changes_in_place = known.changes_in_place, .is_journalled = known.is_journalled};
  for (const auto& [page, bytes] : change.pages) {
    encoder_.add(FilePatch{path, page * kPageBytes, bytes});
    known.changes_within |= page > 0 && page + 1 < known.digests.size();
    known.digests[page] = digest_of_page(bytes);
    if (bytes.size() < kPageBytes) known.short_page = bytes;
  }
  if (change.is_anew && change.rest.empty()) encoder_.add(FilePiece{path});
  for (size_t at = 0; at < change.rest.size(); at += kCheapToResend) {
    const FilePiece piece{path, known.sent, change.rest.substr(at, kCheapToResend)};
    encoder_.add(piece);
    known.extend(piece.bytes);
  }
  if (change.is_anew || change.is_compared) {
    known.unchecked = 0;
    known.is_proven = true;
  } else if (known.version != change.version) {
    known.unchecked = known.digests.size();
    known.is_proven = false;
  }
  known.version = change.version;
  known.changes_in_place |= is_in_place;
  known.was_rewritten = is_in_place;
  known.is_mixed = false;
  known.turns_waited = 0;
  std::string().swap(known.held);
  return change.pages.size() * kPageBytes + change.rest.size();
}

}  // namespace skein

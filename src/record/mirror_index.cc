#include "record/mirror_index.hh"

#include <algorithm>
#include <vector>

#include "record/file_pages.hh"
#include "record/overloaded.hh"

namespace skein {
namespace {

constexpr uint64_t kRecordWeight = 16;
// Before the path of a version that is set aside. No file's path begins so.
constexpr char kAside = '/';
// Those of a file's first 4 KiB, and of its first MiB.
constexpr size_t kHeadersSamples = 306, kShortFilesSamples = 663;

uint64_t sample_after(uint64_t offset) { return offset + 1 + offset / 64; }

void patch_samples(MirroredFile& file, const FilePatch& patch) {
  for (uint64_t at = 0, offset = 0; at < file.samples.size() && offset < patch.offset + patch.bytes.size();
       ++at) {
    if (offset >= patch.offset) file.samples[at] = patch.bytes[offset - patch.offset];
    offset = sample_after(offset);
  }
}

void add_samples(MirroredFile& file, std::string_view bytes) {
  for (; file.next_sample < file.bytes + bytes.size(); file.next_sample = sample_after(file.next_sample))
    file.samples += bytes[file.next_sample - file.bytes];
}

// As far as both go. A long recording's header may differ.
bool samples_agree(const MirroredFile& file, const MirroredFile& other) {
  const size_t common = std::min(file.samples.size(), other.samples.size());
  const size_t header = std::min(common, other.samples.size() > kShortFilesSamples ? kHeadersSamples : 0);
  return file.samples.compare(header, common - header, other.samples, header, common - header) == 0;
}

bool goes_on_from(const MirroredFile& file, const MirroredFile& other) {
  return file.bytes >= other.bytes && samples_agree(file, other);
}

bool is_a_version(const MirroredFile& file) { return file.has_arrived && !file.is_mixed; }

}  // namespace

bool is_log_path(std::string_view path) {
  return path.find('/') == std::string_view::npos && (path.ends_with(".out") || path.ends_with(".err"));
}

bool is_lacking(const MirroredFile& file) {
  return file.copy == FileState::Copy::kBehind || file.copy == FileState::Copy::kNoRoom;
}

bool lacks_version(const MirroredFile& file, const MirroredFile& other) {
  return is_a_version(other) && is_lacking(file) && !is_a_version(file) &&
         (file.is_mixed || !goes_on_from(file, other));
}

bool may_begin(const MirroredFile& file, const MirroredFile& other) {
  // A long recording may be cut short as it is finished.
  const bool fits = other.bytes <= file.host_bytes || file.host_bytes > kCheapToResend;
  return is_a_version(other) && !file.has_arrived && file.bytes < other.bytes && fits &&
         samples_agree(file, other);
}

bool may_begin_unchanged(const MirroredFile& file, const MirroredFile& other) {
  return may_begin(file, other) && other.bytes <= file.host_bytes && other.samples.starts_with(file.samples);
}

bool may_come_from(const MirroredFile& file, const MirroredFile& other) {
  return may_begin(file, other) || (!file.has_arrived && file.bytes < other.bytes &&
                                    std::min(file.host_bytes, other.bytes) > kCheapToResend);
}

void MirrorIndex::take(const Record& record) {
  ++records_;
  weight_ += kRecordWeight;
  const auto take_piece = [&](const FilePiece& piece) {
    weight_ += piece.path.size() + piece.bytes.size();
    if (piece.offset == FilePiece::kRemoved) {
      forget(kAside + piece.path);
      return forget(piece.path);
    }
    if (piece.offset == 0) set_aside(piece.path);
    MirroredFile& file = entry(piece.path);
    if (piece.offset == 0) file.version = records_;
    add_samples(file, piece.bytes);
    file.bytes += piece.bytes.size();
    weigh(piece.path, file, kRecordWeight + piece.path.size() + piece.bytes.size());
  };
  const auto take_patch = [&](const FilePatch& patch) {
    weight_ += patch.path.size() + patch.bytes.size();
    MirroredFile& file = entry(patch.path);
    patch_samples(file, patch);
    if (file.patches.insert_or_assign(patch.offset, records_).second)
      weigh(patch.path, file, kRecordWeight + patch.path.size() + patch.bytes.size());
  };
  const auto take_state = [&](const FileState& state) {
    weight_ += state.path.size();
    MirroredFile& file = entry(state.path);
    file.host_bytes = state.size;
    if (file.copy != FileState::Copy::kNoRoom) {
      file.copy = state.copy;
      file.is_mixed = state.is_mixed || (file.is_mixed && state.copy == FileState::Copy::kNoRoom);
    }
    file.has_arrived |= state.has_arrived || (file.bytes > 0 && !is_lacking(file));
    forget_replaced(state.path);
  };
  std::visit(Overloaded{take_piece, take_patch, take_state, [&](const FileMove& move) { take_move(move); },
                        [&](const PartStart& start) { start_ = start; },
                        [&](const FilesLook& look) { look_ = look; }, [](const auto&) {}},
             record);
}

// The version that is set aside goes with the file, unless the new path has a whole one of its own.
void MirrorIndex::take_move(const FileMove& move) {
  weight_ += move.path.size();
  const std::string aside = kAside + move.path;
  if (!move.is_arrival) {
    auto moved = files_.extract(move.path);
    if (!moved) return;
    moving_[move.inode] = std::move(moved.mapped());
    if (const auto earlier = files_.find(aside); earlier != files_.end() && look_.follows_renames)
      moving_aside_[move.inode] = earlier->second;
    return forget(aside);
  }
  set_aside(move.path);
  if (auto moved = moving_.extract(move.inode)) files_[move.path] = std::move(moved.mapped());
  auto earlier = moving_aside_.extract(move.inode);
  if (!earlier || (files_.contains(aside) && files_.at(aside).has_arrived)) return;
  forget(aside);
  aside_weight_ += earlier.mapped().weight;
  files_[aside] = std::move(earlier.mapped());
}

void MirrorIndex::finish() {
  for (auto next = files_.lower_bound({kAside}); next != files_.end() && next->first.starts_with(kAside);) {
    auto aside = files_.extract(next++);
    const auto latest = files_.find(aside.key().substr(1));
    if (latest == files_.end() || !is_lacking(latest->second)) continue;
    aside.mapped().host_bytes = latest->second.host_bytes;
    aside.mapped().copy = latest->second.copy;
    latest->second = std::move(aside.mapped());
  }
  for (const auto& [path, file] : files_) spread_mixture(path);
}

// A database and its journals are of use only together.
void MirrorIndex::spread_mixture(const std::string& database) {
  std::vector<MirroredFile*> together{&files_.at(database)};
  for (const std::string_view ending : kJournalEndings) {
    if (const auto journal = files_.find(database + std::string(ending)); journal != files_.end())
      together.push_back(&journal->second);
  }
  const bool is_mixed = std::ranges::any_of(together, &MirroredFile::is_mixed);
  for (MirroredFile* const file : together) file->is_mixed = is_mixed;
}

bool MirrorIndex::supersedes(const MirrorIndex& earlier) const {
  if (look_.number == 0 || look_.number < earlier.look_.number) return false;
  for (const auto& own : files_) {
    const auto is_begun = [&](const auto& other) { return may_begin(own.second, other.second); };
    if (is_lacking(own.second) && std::ranges::any_of(earlier.files_, is_begun)) return false;
  }
  return std::ranges::all_of(earlier.files_, [&](const auto& each) {
    const auto& [path, other] = each;
    const auto found = files_.find(path);
    if (found == files_.end()) return look_.untold == 0 || other.bytes == 0;
    const MirroredFile& file = found->second;
    if (!is_lacking(file) || is_a_version(file)) return true;
    // Otherwise each beginning that was kept would leave less room for the next.
    const bool is_crowded_out = file.copy == FileState::Copy::kNoRoom && !is_log_path(path);
    return !lacks_version(file, other) && (file.bytes >= other.bytes || is_crowded_out);
  });
}

MirroredFile& MirrorIndex::entry(const std::string& path) {
  const auto [found, is_new] = files_.try_emplace(path);
  if (is_new) weigh(path, found->second, kRecordWeight + path.size());  // For its FileState.
  return found->second;
}

void MirrorIndex::forget(const std::string& path) {
  if (const auto file = files_.extract(path)) total_for(path) -= file.mapped().weight;
}

// If one is aside already, this one never arrived.
void MirrorIndex::set_aside(const std::string& path) {
  const auto found = files_.find(path);
  if (found == files_.end() || found->second.bytes == 0 || files_.contains(kAside + path))
    return forget(path);
  auto file = files_.extract(found);
  live_weight_ -= file.mapped().weight;
  aside_weight_ += file.mapped().weight;
  file.key() = kAside + path;
  files_.insert(std::move(file));
}

// A file that is empty is often about to be written. One that grows faster than it is sent never arrives, and
// its beginning is then worth more than a version of half the length.
void MirrorIndex::forget_replaced(const std::string& path) {
  const auto latest = files_.find(path), aside = files_.find(kAside + path);
  if (latest == files_.end() || aside == files_.end()) return;
  if (latest->second.bytes > (is_lacking(latest->second) ? 2 * aside->second.bytes : 0))
    forget(kAside + path);
}

void MirrorIndex::weigh(const std::string& path, MirroredFile& file, uint64_t weight) {
  file.weight += weight;
  total_for(path) += weight;
}

uint64_t& MirrorIndex::total_for(const std::string& path) {
  return path.starts_with(kAside) ? aside_weight_ : live_weight_;
}

void MirrorIndex::visit_latest(const Source& source, const RecordVisitor& visit) const {
  std::map<uint64_t, const std::string*> paths;  // By version.
  for (const auto& [path, file] : files_) {
    if (file.version != 0) paths[file.version] = &path;
  }
  MirrorIndex then;
  // Null if what is now at that path is gone in the end.
  const auto latest_name = [&](const std::string& path) -> const std::string* {
    const auto file = then.files_.find(path);
    const auto found = file == then.files_.end() ? paths.end() : paths.find(file->second.version);
    return found == paths.end() ? nullptr : found->second;
  };

  visit(start_);
  source([&](const Record& record) {
    then.take(record);
    if (const auto* const piece = std::get_if<FilePiece>(&record)) {
      if (const std::string* const name = latest_name(piece->path))
        visit(FilePiece{*name, piece->offset, piece->bytes});
    } else if (const auto* const patch = std::get_if<FilePatch>(&record)) {
      const std::string* const name = latest_name(patch->path);
      if (name != nullptr && files_.at(*name).patches.at(patch->offset) == then.records_)
        visit(FilePatch{*name, patch->offset, patch->bytes});
    }
  });
  for (const auto& [path, file] : files_)
    visit(FileState{path, file.host_bytes, file.copy, file.is_mixed, file.has_arrived});
  visit(look_);
}

}  // namespace skein

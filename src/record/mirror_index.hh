#pragma once

#include <array>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "record/block.hh"

namespace skein {

// Whether a path under apps/ is an application's standard output or error, which only ever grow.
bool is_log_path(std::string_view path);

// Those of SQLite and DuckDB. A database that is not of its journal's instant is damaged by it.
inline constexpr std::array<std::string_view, 3> kJournalEndings{"-journal", "-wal", ".wal"};

struct MirroredFile {
  uint64_t version = 0;  // The number of the record that began its bytes; 0 if the mirror has none.
  uint64_t bytes = 0;
  uint64_t host_bytes = 0;  // As last told.
  FileState::Copy copy = FileState::Copy::kBehind;
  std::map<uint64_t, uint64_t> patches;  // By offset, the number of the latest.
  uint64_t weight = 0;                   // Of its records that still count.
  bool is_mixed = false;                 // See FileState.
  bool has_arrived = false;  // The mirror has had all of this version, which may have changed since.
  // Some of the bytes that its pieces had, ever further apart, and the offset of the next.
  std::string samples;
  uint64_t next_sample = 0;
};

// Whether it is known to lack bytes that its host had, or to have older ones.
bool is_lacking(const MirroredFile& file);
// Whether `other`, a copy of the same path in another mirror, is a whole version, and `file` has nothing to
// put in its place.
bool lacks_version(const MirroredFile& file, const MirroredFile& other);
// Whether `file` has yet to arrive, and may be the whole version `other` under a new name.
bool may_begin(const MirroredFile& file, const MirroredFile& other);
// The same, but only if it is no shorter and no sample differs.
bool may_begin_unchanged(const MirroredFile& file, const MirroredFile& other);
// As may_begin(), or both are long and `other` has more bytes, whichever they are.
bool may_come_from(const MirroredFile& file, const MirroredFile& other);

// What a FileTail's part comes to: its files, without their bytes. A new version may take many turns to
// arrive, so the one that it replaces is set aside, under a name of its own, until it has.
class MirrorIndex {
 public:
  // Gives its argument each of a part's records.
  using Source = std::function<void(const RecordVisitor&)>;

  void take(const Record& record);
  // After the last record. Each file whose new version has not arrived goes back to the one set aside.
  void finish();

  const PartStart& start() const { return start_; }
  // The last. Its number is 0 if there is none, and the part is then of no use.
  const FilesLook& look() const { return look_; }
  const std::map<std::string, MirroredFile>& files() const { return files_; }
  // About the uncompressed size of all records, and of those that no later one has replaced.
  uint64_t weight() const { return weight_; }
  uint64_t live_weight() const { return live_weight_; }
  // Of the versions that are set aside, which live_weight() leaves out.
  uint64_t aside_weight() const { return aside_weight_; }

  // Whether this mirror makes that one needless. Both must be finished.
  bool supersedes(const MirrorIndex& earlier) const;

  // Visits the shortest part that comes to the same: it has only each file's latest version, under its latest
  // name. `source` must have just the records that were taken.
  void visit_latest(const Source& source, const RecordVisitor& visit) const;

 private:
  MirroredFile& entry(const std::string& path);
  void forget(const std::string& path);
  void spread_mixture(const std::string& database);
  void set_aside(const std::string& path);
  void take_move(const FileMove& move);
  void forget_replaced(const std::string& path);
  void weigh(const std::string& path, MirroredFile& file, uint64_t weight);
  uint64_t& total_for(const std::string& path);

  PartStart start_;
  FilesLook look_;
  std::map<std::string, MirroredFile> files_;
  std::map<uint64_t, MirroredFile> moving_, moving_aside_;  // By the inode of the latest version.
  uint64_t records_ = 0, weight_ = 0, live_weight_ = 0, aside_weight_ = 0;
};

}  // namespace skein

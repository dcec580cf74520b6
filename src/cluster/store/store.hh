#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/store/disk.hh"
#include "cluster/store/object.hh"
#include "cluster/store/object_content.hh"
#include "cluster/store/roll.hh"
#include "cluster/store/sound_files.hh"

namespace skein {

// Writes one object, for one thread at a time. After a failed write, every further call fails too,
// except that a stream's append of one block that met a full disk may be tried again.
class ObjectWriter {
 public:
  virtual ~ObjectWriter() = default;

  // Goes to the kernel at once, so it outlives the process.
  virtual void append(std::string_view bytes) = 0;
  // Makes what was appended outlive a power cut.
  virtual void sync() = 0;
  // Gives `take` what has been appended, in blocks, until it returns false. Throws Damaged. Another thread
  // may call it, and then gets that for a block that is just being written.
  virtual void read_back(const std::function<bool(std::string_view)>& take) = 0;
  // Syncs the object and makes it visible. Throws StoreError if its key now holds other bytes.
  virtual ObjectInfo seal(bool torn = false) = 0;
  // In place of seal: deletes what was written.
  virtual void discard() = 0;
};

class ObjectReader {
 public:
  virtual ~ObjectReader() = default;

  virtual const ObjectInfo& info() const = 0;
  // The next block, checked, and valid until the next call; empty at the end. Throws Damaged.
  virtual std::string_view next() = 0;
  // Closes its file until the next block, so that removing that frees its room. next() then throws
  // StoreError.
  virtual void let_go() {}

  std::string read_all();
};

// What a store has, of one run or of all. Sorted by key.
struct StoreContents {
  std::vector<ObjectInfo> objects;           // A removed run has only its tombstone.
  std::map<ObjectKey, std::string> damaged;  // Those that are there but cannot be served, and why.
};

// Hosts whose later removals a host has missed, if `cluster up` puts it back among them.
enum class Kin : uint8_t {
  kCompany,  // They were in its cluster file when it last caught up, and have been ever since.
  kHeirs,    // It has handed over to them, and has served no cluster since.
  kFile,     // No kin: the places in its present cluster file, and since when it has had that.
};

struct RunNotes {
  bool has_mirrored = false, vouches = false;
  Roll disks;
};

// What a stream would be if its disk let it be sealed.
struct UnsealedStream {
  ObjectInfo info;
  ContentSource content;
};

// One host's write-once objects; README.md gives the format. Every call is thread-safe. It must outlive
// its readers and writers.
class Store {
 public:
  // Creates the folder if need be, and recovers. Several processes may share one.
  explicit Store(const std::filesystem::path& folder);
  explicit Store(std::unique_ptr<Disk> disk);

  std::filesystem::path folder() const { return disk_->describe(""); }
  uint64_t room() const { return disk_->room(); }
  // As a DiskWatch has found. Any other call may then not return until the disk answers again.
  bool is_stalled() const { return is_stalled_; }
  void set_stalled(bool is_stalled) { is_stalled_ = is_stalled; }

  // Seals as torn the streams whose writers are dead, and clears away other unfinished objects.
  void recover();

  // Copies into place what a restored backup has put in other folders under runs/. With no run: of all runs.
  // Returns the objects that it could not copy, and lacks. `will_read` is told each file's size beforehand.
  using WillRead = std::function<void(const ObjectKey& key, uint64_t bytes)>;
  std::vector<ObjectKey> take_in_nested(std::string_view run, const WillRead& will_read);

  // An object that exists only once it is sealed.
  std::unique_ptr<ObjectWriter> create(const ObjectKey& key);
  // An object whose beginning is worth having: if its writer is destroyed or dies, it is sealed as torn.
  std::unique_ptr<ObjectWriter> stream(const ObjectKey& key);
  // A synced stream that holds only its file's identity. If its writer is destroyed or dies, that is sealed
  // whole. A copy is sealed as torn: the writer may have gone on.
  std::unique_ptr<ObjectWriter> open_cut(const ObjectKey& key);
  // No power cut then brings back a stream that was discarded.
  void sync_discards();
  // Notes that this disk is in the key's run, and opens that cut. `disks` are the cluster's, any of which may
  // be given the run's result.
  std::unique_ptr<ObjectWriter> enrol(const ObjectKey& key, const Roll& disks);
  // False for a store that has been copied or restored since.
  bool was_enrolled(const std::string& run);
  // The same for a disk that mirrors a run from outside.
  void note_mirroring(const std::string& run, const Roll& disks);
  // And for one that would have the run's result, if there were any.
  void vouch_for(const std::string& run);
  // What this very disk has noted of the run in those ways.
  RunNotes notes_on(const std::string& run);
  // Not the same for a copy, or for a store that has been emptied. Empty if it cannot be told.
  std::string disk_identity();
  // Empty unless the disk is all but full, or refuses a new file.
  std::string why_unwritable();
  // Putting the same bytes again does no harm.
  ObjectInfo put(const ObjectKey& key, std::string_view bytes);

  // For a copy of an object from another host. Large output of applications must leave `spare` bytes free,
  // and some more, so that it never crowds out the records: otherwise this throws as a full disk does. The
  // room counts as taken while the answer is kept.
  std::shared_ptr<void> reserve_room(const ObjectInfo& info, uint64_t spare);

  // Only sealed objects are visible. One that is found damaged is missing until all of it reads well again.
  std::unique_ptr<ObjectReader> open(const ObjectKey& key);
  // The same, but nothing is read from what the kernel has cached.
  std::unique_ptr<ObjectReader> open_from_disk(const ObjectKey& key);
  // All of a small one. Nothing if it is missing or damaged.
  std::optional<std::string> read(const ObjectKey& key);
  std::optional<ObjectInfo> find(const ObjectKey& key);
  // With no run: of all runs. `will_read` is told of every few of them, as a sign of life.
  StoreContents contents(std::string_view run = {}, const WillRead& will_read = {});
  std::vector<ObjectInfo> list(std::string_view run = {}) { return contents(run).objects; }
  // The names of all runs' starts. It opens no object, and has most of them from an index.
  std::vector<std::string> start_names();
  std::vector<ObjectKey> list_damaged(std::string_view run = {});
  // Reads the whole object, and makes sure that it is synced. False if it is missing or damaged.
  bool verify(const ObjectKey& key);
  // The rest of that, for whoever has read the object through.
  void confirm(const ObjectInfo& sound);
  // Makes the names of all objects outlive a power cut. A writer may have died just after its rename.
  void sync_names();
  bool has_damaged(const ObjectKey& key);
  // Makes way for a rival that is known to be the right one. Its own file is kept in damaged/.
  void displace(const ObjectKey& key);
  // How many objects have been found damaged since the Store was made.
  unsigned damage_count() const { return damage_count_; }
  // Whether a stream has been recovered, or rescued files have come, since the last call.
  bool has_newly_recovered() { return recovered_.exchange(false); }

  // The objects that are not among the sound files, or whose files have changed since. Sorted.
  std::vector<ObjectKey> list_unread();
  // Of the object's file. Nothing if it is gone.
  std::optional<std::chrono::nanoseconds> last_change(const ObjectKey& key);
  // For whoever has read an object through, with its last change from before that.
  void note_sound(const ObjectKey& key, std::optional<std::chrono::nanoseconds> changed);
  SoundFiles sound_files() const;
  void set_sound_files(SoundFiles files);

  // As open(), for reading here and there. See ObjectContent.
  std::unique_ptr<ObjectContent> open_content(const ObjectKey& key, BlockPlace first, uint64_t end);
  // An index is worked out from this store's copy of an object, and can be again. So it is never synced or
  // copied, and is not written where room is short. Reading gives nothing for one that is damaged, or was
  // made from other content.
  void write_index(const ObjectKey& key, std::string_view index);
  std::optional<std::string> read_index(const ObjectKey& key);

  // Whether some object of the run is still being written, or is waiting for room to be sealed.
  bool has_unfinished(const std::string& run) const;
  // For a store whose host is in no run. It only reads. Throws if the disk does not give them.
  std::vector<UnsealedStream> unsealed_streams();
  void make_unsaved_folder();
  // The applications' output that is not yet an object, and its runs.
  std::vector<ObjectKey> unsaved_files() const;
  std::vector<std::string> unsaved_runs() const;
  // For a check and a write that must not be parted by another thread's or process's.
  std::unique_ptr<DiskLock> lock_revisions();

  // Leaves a tombstone and deletes the rest, on a full disk too. The run takes no more objects.
  // An empty tombstone counts for every host, so a roll that lacks some of `cluster` must fit the disk.
  void remove(const std::string& run, const Roll& roll = {}, const Roll& cluster = {});
  bool is_removed(const std::string& run);
  Roll roll_of(const std::string& run);
  // Adds those hosts to the run's tombstone, if there is one and the disk allows.
  void widen_removal(const std::string& run, const Roll& roll);
  // Lets the run take objects again, unless the tombstone's roll is no longer `seen`.
  void withdraw_removal(const std::string& run, const Roll& seen);
  // With no run: of all runs.
  RollsByRun withdrawn_removals(std::string_view run);
  Roll kin(Kin which);
  // If the disk refuses, it has none.
  void note_kin(Kin which, const Roll& hosts);
  // Deletes this store's copy of a mirror, unless it has a revision of the run, which may count on that.
  void drop_mirror(const ObjectKey& key);

 private:
  class Writer;
  class Reader;

  // A file that did not read well. The block that failed is tried first, so that looking again costs little.
  struct Doubt {
    std::string why;
    uint64_t file_size = 0, offset = 0;
  };

  // store.cc
  static std::string path_of(const ObjectKey& key);
  // Null if it is missing. Throws Damaged.
  std::unique_ptr<ObjectReader> open_if_there(const ObjectKey& key);
  std::unique_ptr<ObjectReader> open_in_place(const ObjectKey& key);
  void require_folder() const;
  void add_contents(const std::string& run, StoreContents& contents);
  void sync_folders(const std::string& run) const;

  // store_writing.cc
  std::unique_ptr<DiskFile> create_open(const ObjectKey& key);
  void leave_note(const std::string& folder, const ObjectKey& key, const Roll& disks);
  std::optional<Roll> own_note(const std::string& folder, const std::string& run);
  void recover_file(const std::string& leftover);
  void publish_readable_start(const DiskFile& stream);
  void publish(const std::string& written, const ObjectInfo& info);

  // store_damage.cc
  std::optional<Doubt> doubt_of(const std::string& path) const;
  // Returns whether it is new.
  bool note_doubt(const std::string& path, Doubt doubt);
  void drop_doubt(const std::string& path);
  [[noreturn]] void report_damage(const ObjectKey& key, const DiskFile* file, uint64_t offset,
                                  const Damaged& damage);
  void set_aside(const ObjectKey& key);
  // Reads all of the file. Nothing if it is gone. Throws Damaged.
  std::optional<ObjectInfo> read_again(const ObjectKey& key, const std::string& path);
  void bring_back(const ObjectKey& key);
  void drop_set_aside(const ObjectInfo& sound);

  // store_indexes.cc
  Roll read_start_index();
  void write_start_index(const Roll& starts);

  // store_nests.cc
  void copy_in(const ObjectKey& key, const DiskFile& file);

  // store_removal.cc
  void adopt_old_tombstones();
  void finish_removals();
  Roll read_roll(const std::string& path);
  // Both under the store's lock. The second does nothing if the disk refuses.
  void write_roll(const std::string& path, const Roll& roll);
  void add_to_roll(const std::string& run, Roll roll);
  void purge(const std::string& run);

  const std::unique_ptr<Disk> disk_;
  std::atomic<unsigned> damage_count_{0};
  std::atomic<bool> recovered_{false}, is_stalled_{false};
  std::atomic<uint64_t> reserved_{0};
  mutable std::mutex mutex_;             // Guards those below.
  std::map<std::string, Doubt> doubts_;  // By path.
  SoundFiles sound_;
  // The backups' files, each with the time that it was put there, whose objects here have been read through.
  std::set<std::pair<std::string, std::chrono::nanoseconds>> compared_;
};

// A run's sealed objects, without opening the store: nothing in it changes, and nothing is recovered.
std::vector<ObjectInfo> peek_at_run(const std::filesystem::path& store_folder, const std::string& run);

// Likewise, one of them. Throws StoreError if it is gone, and Damaged.
std::unique_ptr<ObjectReader> peek_at_object(const std::filesystem::path& store_folder, const ObjectKey& key);

// Likewise, the run that the store's host was in last. An empty text if there is none.
std::string peek_at_last_attended(const std::filesystem::path& store_folder);

// A removed run is listed as one empty object of this name, which cannot be opened.
inline constexpr const char* kTombstone = "removed";

}  // namespace skein

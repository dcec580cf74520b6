#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/store/disk.hh"
#include "cluster/store/object.hh"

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

  std::string read_all();
};

// One host's write-once objects; README.md gives the format. Every call is thread-safe. It must outlive
// its readers and writers.
class Store {
 public:
  // Creates the folder if need be, and recovers. Several processes may share one.
  explicit Store(const std::filesystem::path& folder);
  explicit Store(std::unique_ptr<Disk> disk);

  std::filesystem::path folder() const { return disk_->describe(""); }

  // Seals as torn the streams whose writers are dead, and clears away other unfinished objects.
  void recover();

  // An object that exists only once it is sealed.
  std::unique_ptr<ObjectWriter> create(const ObjectKey& key);
  // An object whose beginning is worth having: if its writer is destroyed or dies, it is sealed as torn.
  std::unique_ptr<ObjectWriter> stream(const ObjectKey& key);
  // Putting the same bytes again does no harm.
  ObjectInfo put(const ObjectKey& key, std::string_view bytes);

  // Only sealed objects are visible. One that is found damaged is set aside, and is then missing.
  std::unique_ptr<ObjectReader> open(const ObjectKey& key);
  // All of a small one. Nothing if it is missing or damaged.
  std::optional<std::string> read(const ObjectKey& key);
  std::optional<ObjectInfo> find(const ObjectKey& key);
  // Sorted by key. With no run: those of all runs. A removed run has only its tombstone.
  std::vector<ObjectInfo> list(std::string_view run = {});
  // Reads the whole object, and makes sure that it is synced. False if it is missing or damaged.
  bool verify(const ObjectKey& key);
  // Objects that were set aside, and have not been replaced since.
  std::vector<ObjectKey> list_damaged(std::string_view run = {}) const;
  bool has_damaged(const ObjectKey& key) const;
  // How many objects have been set aside since the Store was made.
  unsigned damage_count() const { return damage_count_; }

  // Whether some object of the run is still being written, or is waiting for room to be sealed.
  bool has_unfinished(const std::string& run) const;
  // For a check and a write that must not be parted by another thread's or process's.
  std::unique_ptr<DiskLock> lock_revisions();

  // Leaves a tombstone and deletes the rest, on a full disk too. The run takes no more objects.
  void remove(const std::string& run);
  bool is_removed(const std::string& run);

 private:
  class Writer;
  class Reader;

  static std::string path_of(const ObjectKey& key);
  // Null if it is missing. Throws Damaged.
  std::unique_ptr<ObjectReader> open_if_there(const ObjectKey& key);
  void recover_file(const std::string& leftover);
  void sync_folders(const std::string& run) const;
  void publish(const std::string& written, const ObjectInfo& info);
  void set_aside(const ObjectKey& key, const DiskFile& damaged, std::string_view why);
  bool is_unmoved(const ObjectKey& key) const;
  void purge(const std::string& run);

  const std::unique_ptr<Disk> disk_;
  std::atomic<unsigned> damage_count_{0};
  mutable std::mutex mutex_;     // Guards `unmoved_`.
  std::set<ObjectKey> unmoved_;  // Damaged, on a disk that had no room to set them aside.
};

// A run's sealed objects, without opening the store: nothing in it changes, and nothing is recovered.
std::vector<ObjectInfo> peek_at_run(const std::filesystem::path& store_folder, const std::string& run);

// A removed run is listed as one empty object of this name, which cannot be opened.
inline constexpr const char* kTombstone = "removed";

}  // namespace skein

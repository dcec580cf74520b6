#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/ids.hh"
#include "cluster/store/store.hh"
#include "record/mirror_index.hh"
#include "record/part_stream.hh"

namespace skein {

// Keeps the latest version of what another host's applications write, in a stream of the store, on a thread
// of its own. It syncs every second. Once the stream has doubled, a new edition without the replaced versions
// takes its place. A file that outgrows its share of the disk is followed no further, and the others go on.
// Thread-safe.
class OutputMirror {
 public:
  OutputMirror(Store& store, std::string run, HostId host, HostId holder);
  // Leaves the object torn, unless seal() or discard() came first.
  ~OutputMirror() { close(); }

  // The next bytes of a FileTail's part. It never waits.
  void append(std::string_view bytes);
  // Whether so much waits for the disk that the sender should stop.
  bool is_behind() const;
  void sync_soon();

  // Call at most one of these. seal throws the disk's error, if there was one, and key() then names what is
  // left.
  void seal();
  void discard();
  const ObjectKey& key() const { return edition_.key; }

 private:
  struct Edition {
    ObjectKey key;
    std::unique_ptr<ObjectWriter> writer;
    BlockEncoder encoder;
    MirrorIndex index;
    uint64_t length = 0;

    void add(const Record& record);
    // About how much of the disk that weight of its index takes.
    uint64_t stored(uint64_t weight) const;
  };

  enum class Step : uint8_t { kNewVersion, kPiece, kPatch };

  ObjectKey next_key();
  void write_until_closed();
  void take(const Record& record);
  bool admits(const std::string& path, Step step, uint64_t bytes);
  void end_turn();
  void renew();
  // False if it is closed instead.
  bool wait_a_moment();
  void close();

  Store& store_;
  const std::string run_;
  const HostId host_, holder_;

  // The thread's, until it is closed.
  unsigned editions_ = 0;
  Edition edition_;
  PartStream incoming_;
  uint64_t room_ = 0, renewed_length_ = 0;
  std::exception_ptr error_;

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::string waiting_;
  bool is_sync_wanted_ = false, closed_ = false;
  std::thread thread_;
};

}  // namespace skein

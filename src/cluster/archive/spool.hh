#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>

#include "base/time.hh"
#include "cluster/store/store.hh"

namespace skein {

// Streams an object to disk on a thread of its own, so that a slow sync holds up neither the records nor the
// network. It syncs every second. While the disk is full, bytes wait in memory, up to kMaxWaiting. Past that,
// or after any other disk error, it writes no more. It then keeps up to `most_waiting` bytes for rest_from(),
// and drops the others. Thread-safe.
class Spool {
 public:
  static constexpr size_t kMaxWaiting = size_t{64} << 20;

  // What append() does once a slow disk has left `most_waiting` bytes unwritten. If it does not wait, the
  // disk has failed.
  enum class WhenFull : uint8_t { kWait, kWaitUnlessStalled, kGiveUp };
  struct Limits {
    WhenFull when_full = WhenFull::kWait;
    size_t most_waiting = kMaxWaiting;
  };

  Spool(Store& store, ObjectKey key) : Spool(store, std::move(key), {.when_full = WhenFull::kWait}) {}
  Spool(Store& store, ObjectKey key, Limits limits);
  // Leaves the object torn, unless seal() or discard() came first.
  ~Spool();

  const ObjectKey& key() const { return key_; }

  void append(std::string_view bytes);
  // Asks for a sync without waiting for the next second, or for the sync. Returns a ticket.
  uint64_t sync_soon();
  // It may never be, if the disk refuses.
  bool is_synced(uint64_t ticket) const { return synced_ >= ticket; }

  // Whether the disk refused the last write, or does not answer.
  bool is_refused() const { return is_refused_ || is_overrun_ || store_.is_stalled(); }

  // All that was appended from `offset` on, if that is still in memory and the spool takes more.
  std::optional<std::string> rest_from(uint64_t offset);
  // What is no longer in memory, and perhaps more, as ObjectWriter::read_back gives it.
  void read_back(const std::function<bool(std::string_view)>& take);

  // Call at most one of these. seal throws the disk's error, if there was one.
  void seal(bool torn);
  void discard();

 private:
  void write_until_closed();
  void write(std::string_view bytes);
  bool wait_for_room();
  void close(Nanos patience = {});

  Store& store_;
  ObjectKey key_;
  const Limits limits_;
  std::unique_ptr<ObjectWriter> writer_;
  std::exception_ptr error_;
  std::atomic<bool> is_refused_ = false, is_overrun_ = false;
  std::atomic<uint64_t> synced_ = 0;  // The last ticket that has been served.

  std::mutex mutex_;
  std::condition_variable changed_;
  uint64_t written_ = 0;  // Before `writing_`.
  std::string writing_, waiting_;
  uint64_t last_ticket_ = 0;
  bool closed_ = false, has_failed_ = false;
  std::chrono::steady_clock::time_point give_up_at_;  // On a full disk, once it is closed.
  std::thread thread_;
};

}  // namespace skein

#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/scheduler.hh"
#include "cluster/store/store.hh"

namespace skein {

// Reads a store's objects through, the newest first and a slice at a time, so that the store learns of damage
// before anyone needs them. It reads the disk itself, and keeps no file open between slices. An object is
// unread until this process has written it or read it through, and again once its file changes. Those are
// read as fast as it is asked to, and the others slowly, once a day. For one thread at a time. See
// journal/overnight-sweeps.md.
class Scrubber {
 public:
  static constexpr uint64_t kSliceBytes = 16 << 20;
  // What it costs to open an object, in bytes read.
  static constexpr uint64_t kBytesPerObject = 64 << 10;
  static constexpr Nanos kBetweenSlices = std::chrono::seconds{4}, kBetweenPasses = std::chrono::hours{24};
  // Damage seldom comes alone, so any makes every object unread. A disk may go on failing, though.
  static constexpr Nanos kBetweenAlarms = std::chrono::hours{1};

  // `must_stop` is asked before each block.
  Scrubber(Store& store, Scheduler& scheduler, uint64_t slice_bytes, std::function<bool()> must_stop)
      : store_(store), scheduler_(scheduler), slice_bytes_(slice_bytes), must_stop_(std::move(must_stop)) {}

  // Reads only each file's ends. It is done unasked at first, and after damage.
  void find_unread();
  void make_all_unread();
  bool has_unread() const { return !unread_.keys.empty(); }
  // Reads a slice of what is unread, or else of the day's pass if one is due.
  void step();
  // Reads a sixteenth of a slice of what is unread, whatever `must_stop` says.
  void step_lightly();
  // It only grows. Each object counts as kBytesPerObject more than it has.
  uint64_t bytes_read() const { return bytes_read_; }
  // Why some objects stay unread, though they are not known to be damaged.
  const std::map<ObjectKey, std::string>& failures() const { return failures_; }

 private:
  struct Pass {
    std::vector<ObjectKey> keys;                      // The next is the last.
    std::unique_ptr<ObjectReader> reader;             // Of an object that a slice ended in.
    std::optional<std::chrono::nanoseconds> changed;  // Of its file, before that was opened.
  };

  // Returns whether every object has become unread.
  bool heed_damage();
  void step_slowly();
  void read_slice(Pass& pass) { read_slice(pass, slice_bytes_, must_stop_); }
  void read_slice(Pass& pass, uint64_t bytes, const std::function<bool()>& must_stop);

  Store& store_;
  Scheduler& scheduler_;
  const uint64_t slice_bytes_;
  const std::function<bool()> must_stop_;
  Pass unread_, daily_;
  std::map<ObjectKey, std::string> failures_;
  bool must_look_ = true, is_reading_all_ = true;
  unsigned damage_seen_ = 0;
  uint64_t bytes_read_ = 0;
  Nanos next_slice_ = Nanos::min(), next_pass_ = Nanos::min(), next_alarm_ = Nanos::min();
};

}  // namespace skein

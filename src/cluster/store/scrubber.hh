#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/scheduler.hh"
#include "cluster/store/store.hh"

namespace skein {

// Reads a store's objects through, the newest first and a slice at a time, so that the store learns of damage
// before anyone needs them. Damage seldom comes alone, so any that a read has found starts a quick pass. For
// one thread at a time.
class Scrubber {
 public:
  static constexpr uint64_t kSliceBytes = 16 << 20;
  static constexpr uint64_t kSlicesInAHurry = 64;
  // What it costs to open an object, in bytes read.
  static constexpr uint64_t kBytesPerObject = 64 << 10;
  static constexpr Nanos kBetweenSlices = std::chrono::seconds{4}, kBetweenPasses = std::chrono::hours{24};

  // `must_stop` is asked before each block.
  Scrubber(Store& store, Scheduler& scheduler, uint64_t slice_bytes, std::function<bool()> must_stop)
      : store_(store), scheduler_(scheduler), slice_bytes_(slice_bytes), must_stop_(std::move(must_stop)) {}

  // Reads a slice if one is due, or `at_once`. Between passes that is the newest objects again. A quick pass
  // is read to its end `at_once`.
  void step(bool at_once);

 private:
  struct Pass {
    std::vector<ObjectInfo> unread;        // The next is the last.
    std::unique_ptr<ObjectReader> reader;  // Of an object that a slice ended in.
  };

  Pass new_pass();
  // Returns whether the pass is over.
  bool read(Pass& pass, uint64_t bytes);
  void read_on(uint64_t bytes);

  Store& store_;
  Scheduler& scheduler_;
  const uint64_t slice_bytes_;
  const std::function<bool()> must_stop_;
  std::optional<Pass> pass_;
  bool is_in_a_hurry_ = false;
  unsigned damage_seen_ = 0;
  Nanos next_slice_ = Nanos::min(), next_pass_ = Nanos::min();
};

}  // namespace skein

#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "record/sheet.hh"

namespace skein {

// Gives each thread a lane of its own for entries, endings and hops, so that threads share no memory for a
// record, and the work grows with their number. A lane has two sheets. Threads write on one while the
// collector reads the other, and all lanes change sheets at one instant. So a round that has a record also
// has, or follows, every record that was written before it, by any thread.
class RecordLanes {
 public:
  using MakeTally = std::function<std::unique_ptr<SheetTally>()>;

  // `make_tally` may be empty.
  RecordLanes(size_t most_bytes, MakeTally make_tally);
  RecordLanes(const RecordLanes&) = delete;
  ~RecordLanes();

  // From any thread. It waits only if `most_bytes` are uncollected, and the collector has not ended.
  template <typename Kind>
  void write(const Kind& record) noexcept;
  // The latest start of a hop that has been written.
  RunTime last_hop() const;

  // For one thread at a time. Ends the round, and gives `take` its sheets, with everything packed.
  void collect(const std::function<void(std::span<const Sheet* const>)>& take);
  // Nothing more need be collected, so records that find no room are lost.
  void end() { has_ended_ = true; }
  uint64_t lost() const { return lost_.load(std::memory_order_relaxed); }

 private:
  struct Lane;

  Lane& own_lane();
  bool wait_for_room(Lane& lane) const;
  template <typename Kind>
  bool pack(Sheet& sheet) noexcept;

  const uint64_t serial_;  // No two have the same, though they may have the same address.
  const size_t most_bytes_;
  const MakeTally make_tally_;
  std::atomic<Lane*> newest_ = nullptr;
  std::atomic<uint64_t> round_ = 0;
  std::atomic<bool> has_ended_ = false;
  alignas(64) std::atomic<size_t> bytes_ = 0;  // Of all sheets.
  std::atomic<uint64_t> lost_ = 0;
};

}  // namespace skein

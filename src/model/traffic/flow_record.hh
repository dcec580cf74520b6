#pragma once

#include "model/traffic/sources.hh"

namespace skein {

// All that is needed to wake a flow and draw its births, in one cache line. Most flows are asleep, so each
// line that waking reads is a miss. Times are whole nanoseconds in doubles, as Rounds has them.
struct alignas(64) FlowRecord {
  static constexpr double kNeverNs = 0x1p62;
  static constexpr uint16_t kNoCell = UINT16_MAX;

  // Its FlowState.
  double next_ns = 0;
  uint64_t counter = 0;
  double piece_end_ns = 0;

  Gaps gaps;  // For a flow that has pieces, those within one, and its Bursts too: see gaps_within().
  NodeId from{}, to{};
  uint16_t entry = 0;
  uint16_t bytes = 0;  // 0 if they differ.
  uint16_t cell = kNoCell;
  bool is_passed_over = false;  // It last rang as another host's, so its state may be ahead of the run.

  // A piece has no long gaps. Their share is negative here, which leaves room for the rest of the Bursts.
  static Gaps gaps_within(const Bursts& bursts) { return {bursts.gap_ns, bursts.pause_ns, -bursts.burst_ns}; }
  static Bursts bursts_of(const Gaps& within) {
    return {within.short_ns, -within.long_share, within.long_ns};
  }

  static double ns_of(RunTime time) { return std::min(static_cast<double>(to_ns(time)), kNeverNs); }
  static RunTime time_of(double ns) { return run_time(static_cast<int64_t>(ns)); }

  bool has_pieces() const { return piece_end_ns != kNeverNs; }
  bool has_ended() const { return next_ns == kNeverNs; }
  void end() { next_ns = piece_end_ns = kNeverNs; }
  // Requires that it has not ended.
  FlowState state() const {
    return {time_of(next_ns), counter, has_pieces() ? time_of(piece_end_ns) : kNever};
  }
  void set_state(const FlowState& state) {
    next_ns = ns_of(state.next_birth);
    counter = state.counter;
    piece_end_ns = ns_of(state.piece_end);
  }
};

static_assert(sizeof(FlowRecord) == 64);

}  // namespace skein

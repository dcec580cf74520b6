#pragma once

#include <cmath>

#include "model/traffic/sources.hh"

namespace skein {

// A FlowState as Rounds has it, with times as whole nanoseconds in doubles. Every host has one for every
// flow, so it holds nothing that follows from the Flow.
class FlowRecord {
 public:
  static constexpr double kNeverNs = 0x1p62;

  static double ns_of(RunTime time) { return std::min(static_cast<double>(to_ns(time)), kNeverNs); }
  static RunTime time_of(double ns) { return run_time(static_cast<int64_t>(ns)); }

  double piece_end_ns() const { return std::abs(signed_end_ns_); }
  // Whether it last rang as another host's, so that it may be ahead of the run.
  bool is_passed_over() const { return std::signbit(signed_end_ns_); }
  void set_piece_end(double ns) { signed_end_ns_ = std::copysign(ns, signed_end_ns_); }
  void set_passed_over(bool is) { signed_end_ns_ = is ? -piece_end_ns() : piece_end_ns(); }

  bool has_pieces() const { return piece_end_ns() != kNeverNs; }
  bool has_ended() const { return next_ns == kNeverNs; }
  void end() { next_ns = signed_end_ns_ = kNeverNs; }
  // Requires that it has not ended.
  FlowState state() const {
    return {time_of(next_ns), counter, has_pieces() ? time_of(piece_end_ns()) : kNever};
  }
  // It is then not passed over.
  void set_state(const FlowState& state) {
    next_ns = ns_of(state.next_birth);
    counter = state.counter;
    signed_end_ns_ = ns_of(state.piece_end);
  }

  double next_ns = 0;
  uint64_t counter = 0;

 private:
  double signed_end_ns_ = 0;
};

static_assert(sizeof(FlowRecord) == 24);

}  // namespace skein

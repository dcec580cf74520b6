#pragma once

#include "base/time.hh"

namespace skein {

// For this span, none of the threads that move a host's packets or drive its run had a turn.
struct HostStall {
  // To a run and its verdict, a shorter gap is only slowness.
  static constexpr Nanos kShortest = std::chrono::seconds{1};
  // A study's tolerance goes by these too. Turns are noted once a millisecond.
  static constexpr Nanos kShortestRecorded = std::chrono::milliseconds{2};

  RunTime time{};
  Nanos length{};

  RunTime end() const { return time + length; }
  bool is_brief() const { return length < kShortest; }
  bool operator==(const HostStall&) const = default;
};

}  // namespace skein

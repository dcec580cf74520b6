#pragma once

#include "base/time.hh"

namespace skein {

// For this span, none of the threads that move a host's packets or drive its run had a turn.
struct HostStall {
  // A shorter gap is only slowness.
  static constexpr Nanos kShortest = std::chrono::seconds{1};

  RunTime time{};
  Nanos length{};

  RunTime end() const { return time + length; }
  bool operator==(const HostStall&) const = default;
};

}  // namespace skein

#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "base/time.hh"

namespace skein {

// A slab is left to the thread that ran it last, whose cache holds it, until it is this far overdue. That is
// longer than a piece of drawing births, and leaves most of kLateAfter.
inline constexpr Nanos kLeftToOwner = std::chrono::microseconds{200};
// A task is left this long to the threads that have no window to run.
inline constexpr Nanos kLeftToIdle = std::chrono::microseconds{100};
// A thread that is behind stays with the slab that is in its cache, until that leads its others by this much.
// It must be less than the usual lookahead.
inline constexpr Nanos kRunOn = std::chrono::milliseconds{1};

// What one thread knows of a slab.
struct SlabSight {
  RunTime due{};  // The end of its next window.
  bool is_own = false;
  bool is_taken = false;  // Another thread is running it.
};

// What one thread knows when it looks for work.
struct Sight {
  // Another thread's slab may be taken if its window ends by then.
  RunTime overdue() const { return std::min(horizon, now - left_to_owner); }

  RunTime now{};
  RunTime horizon{};      // Windows that end by then may run: the clock and every watermark have passed it.
  RunTime last_window{};  // When this thread finished its last.
  Nanos left_to_owner = kLeftToOwner;
  std::span<const SlabSight> slabs;
  std::span<const RunTime> tasks;  // Since when each has had work, or kNever.
  // The one that it ran last, if it is so far behind that only speed counts.
  std::optional<size_t> warm_slab;
};

struct Choice {
  enum class Kind : uint8_t { kSlab, kTask };
  Kind kind = Kind::kSlab;
  size_t index = 0;

  bool operator==(const Choice&) const = default;
};

// The scheduler's one rule. A thread's next window is its own most overdue, or else the most overdue of
// another's, but see kRunOn. Whichever has waited longer goes first, that window or a task, and a window
// counts as waiting only since the thread's last. So a host that is far behind still serves its real packets,
// and a flood of them still leaves time for windows. Empty if there is nothing to do.
std::optional<Choice> choose(const Sight& sight);

}  // namespace skein

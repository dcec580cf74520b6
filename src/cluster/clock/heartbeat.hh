#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/host_set.hh"
#include "cluster/clock/clock_offset.hh"
#include "cluster/clock/slew.hh"

namespace skein {

// A peer gets a heartbeat at least this often.
inline constexpr Nanos kLongestHeartbeatPeriod = std::chrono::milliseconds{45};

struct Heartbeat {
  uint64_t kernel = 0;  // Differs between machines, and between boots.
  Nanos sent{};
  std::optional<Trip> echo;  // Of the last heartbeat that came the other way.
  bool settled = false;      // Until then the next four mean nothing.
  Nanos correction{};        // Of the sender's ClockCourse.
  Nanos ahead_of_leader{};
  Nanos error_bound{};
  HostSet bounded = 0;  // The hosts that `error_bound` covers.
  HostId leader{};      // The lowest-numbered host that the sender reaches, itself included.
  Slew slew{};
  bool is_last_warning = false;  // The sender is about to give the receiver up.
  HostSet in_touch = 0;          // The hosts whose heartbeats reach the sender directly, and are not overdue.
  bool has_stuck_stream = false;  // One of the sender's streams to the receiver needs a new socket.

  bool operator==(const Heartbeat&) const = default;
};

std::string encode(const Heartbeat& beat);
// Throws WireError.
Heartbeat decode_heartbeat(std::string_view message);

}  // namespace skein

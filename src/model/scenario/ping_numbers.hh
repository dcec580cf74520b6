#pragma once

#include "model/scenario/ping_log.hh"

// Which probe each row of a log is about, and how many there were.
namespace skein {

inline constexpr int64_t kPingNumbers = 1 << 16;  // ICMP's have 16 bits.

// How a log keeps time.
struct PingClock {
  bool has_arrivals = true;
  // The unit of its stamps, if several replies share one. Otherwise 0.
  Nanos tick{0};

  Nanos sending_of(const Ping& reply) const { return has_arrivals ? reply.time - reply.flight : reply.time; }
  // The usual time from one number to the next, or 0 if `replies` do not show it.
  Nanos pace_of(std::span<const Ping> replies) const;
};

// A run's probes, which count from 1.
struct NumberedRun {
  std::vector<Ping> replies;  // One for each number that has any, by number, with the file's times.
  int64_t probes = 0;
  // The step of those that were lost at its ends, by its totals, or 0. Ping may slow down in an outage.
  Nanos outer_step{0};
};

PingClock clock_of(std::span<const PingRun> runs, PingTimes times);
// Every row must have a number. Throws InputError.
std::vector<NumberedRun> number_runs(InputFile& file, std::vector<PingRun> runs, const PingClock& clock);

}  // namespace skein

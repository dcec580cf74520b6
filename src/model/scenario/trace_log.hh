#pragma once

#include "model/scenario/drawn_time.hh"
#include "model/scenario/ping_log.hh"
#include "model/scenario/reading.hh"

// A table is a log if it has dates, sequence numbers or over ten rows. Any other is a schedule, whose rows
// hold until the next. Only `trace_end` takes either past its end.
namespace skein {

// What a scenario says of its table.
struct LogKeys {
  enum class Holes : uint8_t { kUnstated, kHold, kOutage } holes = Holes::kUnstated;
  PingTimes times = PingTimes::kUnstated;
  std::optional<Nanos> step;
};

inline Words keys_of_log() { return {"trace_holes", "trace_step", "trace_times", "trace_end"}; }
LogKeys read_log_keys(const Reading& reading, Section& section);

// When a table's values came.
struct LogRows {
  Sample first, last;
  size_t count = 0;
  std::vector<PingRun> pings{1};            // A table has one.
  bool has_round_trips = false;             // Otherwise its delays are one way.
  std::vector<std::vector<Sample>> others;  // Each column of rates or losses.

  bool is_log(const BothWays& trace) const;
};

// Gives `trace` its end, its holes, and its delays from when they were sent. Throws InputError.
void read_as_log(InputFile& file, LogRows rows, const LogKeys& keys, BothWays& trace);

// Reads `trace_end`, and refuses a log with no answer for some part of the run. `offset` is where that
// starts.
void cover_run(Reading& reading, Section& section, const DrawnTime& offset, BothWays& trace);

}  // namespace skein

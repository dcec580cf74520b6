#pragma once

#include <vector>

#include "base/input_file.hh"
#include "model/scenario/trace_holes.hh"

// A log's pings, or other probes of delay, in the order and at the times at which they were sent.
namespace skein {

enum class PingTimes : uint8_t { kUnstated, kSending, kArrival };

// A row that has a delay or a sequence number.
struct Ping : Sample {
  std::optional<double> up_ns, down_ns;
  Nanos flight{0};  // From its sending to its arrival.

  bool is_answered() const { return up_ns || down_ns; }
};

struct SentPings {
  std::vector<Ping> answered;  // One for each number.
  // How many numbers that the log names come before and after all of those.
  int64_t lost_first = 0, lost_last = 0;
};

// `rows` are in the file's order. Unstated times are those of sending, and are refused if they look like
// arrivals. Throws InputError.
SentPings as_sent(const InputFile& file, std::vector<Ping> rows, PingTimes times);
std::vector<Sample> samples_of(std::span<const Ping> pings);

// The rows of what `ping -D` printed, with Unix times of arrival. Nothing if the file is something else.
std::optional<std::vector<Ping>> read_ping_output(const InputFile& file);

}  // namespace skein

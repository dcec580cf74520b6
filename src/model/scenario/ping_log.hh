#pragma once

#include <vector>

#include "base/input_file.hh"
#include "model/scenario/trace_holes.hh"

// A log of pings is a list of probes. Each has a run of ping, a number, a time of sending, and a reply or
// none. A probe that had no time to be answered is left out, and where none was sent nothing is known.
namespace skein {

enum class PingTimes : uint8_t { kUnstated, kSending, kArrival };

// A row that has a delay or a sequence number.
struct Ping : Sample {
  std::optional<double> up_ns, down_ns;
  Nanos flight{0};  // From its sending to its arrival.

  bool is_answered() const { return up_ns || down_ns; }
};

// What one run of ping wrote. Rows with no heading may turn out to be of several.
struct PingRun {
  std::vector<Ping> rows;  // In the file's order.
  bool has_heading = false;
  struct Totals {
    int64_t sent = 0, answered = 0;
    size_t line = 0;
    Nanos length{0};  // From its first ping to its last, if it says.
  };
  std::optional<Totals> totals;
};

struct SentPings {
  // Numbered on through all runs, so that a missing number is a lost probe. Stand-ins fill the pauses.
  std::vector<Ping> answered;
  // How many probes were lost before and after all of those.
  int64_t lost_first = 0, lost_last = 0;
  std::vector<Hole> pauses;
};

// Unstated times are those of sending, and are refused if they look like arrivals. Throws InputError.
SentPings as_sent(InputFile& file, std::vector<PingRun> runs, PingTimes times);

std::vector<Sample> samples_of(std::span<const Ping> pings);
// One for each number: the first that has a reply.
std::vector<Ping> first_replies(std::span<const Ping> by_number);
// Turns the times of `replies` into those of sending.
void move_to_sending(const InputFile& file, std::vector<Ping>& replies, PingTimes times);
[[noreturn]] void refuse_ping(const InputFile& file, size_t line, std::string_view problem);

}  // namespace skein

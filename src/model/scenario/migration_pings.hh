#pragma once

#include "model/scenario/ping_log.hh"

// How pings are read without Rule::kProbes. This must never change.
namespace skein {

// `rows` are in the file's order.
SentPings earlier_as_sent(const InputFile& file, std::vector<Ping> rows, PingTimes times);
// The rows of what `ping -D` printed, as one run. Nothing if the file is something else.
std::optional<std::vector<PingRun>> read_earlier_ping_output(const InputFile& file);

}  // namespace skein

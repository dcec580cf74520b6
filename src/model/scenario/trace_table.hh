#pragma once

#include "model/scenario/trace_log.hh"

namespace skein {

// What one direction of a link has until a trace says otherwise.
struct Untraced {
  double rate_bps = 0, loss = 0;
};

// From a table, or from what `ping -D` printed. Throws InputError.
BothWays parse_trace(InputFile& file, Untraced up, Untraced down, const LogKeys& keys);

}  // namespace skein

#pragma once

#include <vector>

#include "base/host_stall.hh"

namespace skein {

// The earliest time at which a host can have fallen silent, if it was given up at `lost`. Its peers do not
// count their own `stalls`, which may be in any order.
RunTime earliest_silence(RunTime lost, Nanos host_timeout, std::vector<HostStall> stalls);

}  // namespace skein

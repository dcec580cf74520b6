#pragma once

#include <cstdint>

#include "base/ids.hh"
#include "base/time.hh"

namespace skein {

// All that a synthetic packet's buffer holds: it has no payload. Written when it enters a host, and read when
// it leaves.
struct Identity {
  RunTime born{};
  uint32_t flow = 0;
  NodeId to{};
};

}  // namespace skein

#pragma once

#include <cstdint>

namespace skein {

// How a packet ends, and why.
enum class Fate : uint8_t { kDelivered, kQueueFull, kNoLink, kHostLost };
enum class Detail : uint8_t {
  kNone,
  kHandover,
  kNoRoute,
  kTtl,
  kLoss,
  kEmulator,
  kUnconfirmed,
  kTooBig,
  // With these two the model delivered it, at its due time, and the endpoint's own interface refused it.
  kEth0Down,
  kEth0Mtu,
  kCell,  // The queue that was full is its cell's.
  kObstructed,
  kLoop,         // It ran out of hops on a route that goes round.
  kDeadNextHop,  // Its route names a link that is not there.
};
// Why a bucket dropped a packet. Parts of 0.3.0 and before have only kNone.
enum class DropRule : uint8_t { kNone, kNoRoom, kCodel, kWaitLimit, kDualPi2 };

}  // namespace skein

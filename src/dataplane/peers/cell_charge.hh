#pragma once

#include "dataplane/frame/crossings.hh"
#include "dataplane/peers/peer_lookahead.hh"
#include "model/topology/cells.hh"

namespace skein {

static_assert(kCellChargeDelay >= PeerLookahead::kLongest, "no host can have run past a charge");

// A member's packet went up through the copy of the cell's queue on a satellite that the cell has left. Its
// bytes join the backlog on the cell's own satellite too. Between hosts that is a Crossing with no flow.
struct CellCharge {
  static constexpr uint32_t kNoFlow = UINT32_MAX;

  RunTime due{};
  NodeId satellite = kNoNode, member = kNoNode;
  uint16_t bytes = 0;

  static bool is(const Crossing& crossing) { return crossing.flow == kNoFlow; }
  static CellCharge from(const Crossing& crossing) {
    const auto both = static_cast<uint64_t>(-to_ns(crossing.born));
    return {crossing.time, NodeId{crossing.entry_point}, static_cast<NodeId>(both >> 16),
            static_cast<uint16_t>(both)};
  }
  Crossing to_crossing() const {
    return {due, run_time(-(int64_t{index_of(member)} << 16 | bytes)), kNoFlow, index_of(satellite), 0};
  }
};

}  // namespace skein

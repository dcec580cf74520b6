#pragma once

#include <span>
#include <unordered_map>

#include "cluster/capacity/bucket_load.hh"
#include "model/topology/epoch.hh"

namespace skein {

struct CellPassage : Passage {
  double held_s = 0;    // The most that the cell holds for a member, as time at the rate that it is offered.
  double unserved = 0;  // The share of the offer that piles up until the queue is full.
  double turn_s_per_bit = 0;  // Between the turns of a member that fills its queue in a fair cell.
};

// What one direction of their cells does to members' packets in that epoch, by terminal. `loads` is what each
// terminal sends or is sent.
std::unordered_map<uint32_t, CellPassage> pass_through_cells(const Network& network, Direction direction,
                                                             const Epoch& epoch,
                                                             std::span<const BucketLoad> loads);

}  // namespace skein

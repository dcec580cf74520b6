#pragma once

#include <span>
#include <vector>

#include "dataplane/engine/fates.hh"
#include "dataplane/engine/pools.hh"
#include "model/traffic/whole_flows.hh"

namespace skein {

// Samples the packets of flows that run whole, once they are past their last hot bucket. Those that it keeps
// go on as lumps, and the others count as delivered.
class Thinner {
 public:
  Thinner(const Demand& demand, Pools& pools, Fates& fates) : demand_(demand), pools_(pools), fates_(fates) {}

  // Takes a window's packets, and returns those that go on, in order. They last until the next call, and
  // `overrun` more may be read.
  std::span<Packet> thin(std::span<Packet> due, RunTime window_start, const WholeFlows& whole,
                         size_t overrun);

 private:
  const Demand& demand_;
  Pools& pools_;
  Fates& fates_;
  std::vector<Packet> kept_, ended_;
};

}  // namespace skein

#pragma once

#include <vector>

#include "model/scenario/limits.hh"
#include "model/traffic/blocks.hh"

namespace skein {

// Neighbouring flows, whose births in one block are drawn as one task.
struct BirthChunk {
  // Scratch space limits its flows, though a terminal's own are never split.
  static constexpr uint32_t kUsualFlows = 65'536, kMostFlows = kUsualFlows + kMaxFlowsOfTerminal;

  uint32_t first_flow = 0, end_flow = 0;
  size_t room = 0;  // For its births in one block.
};

std::vector<BirthChunk> cut_chunks(const Network& network, const Demand& demand, const Sources& sources,
                                   const Blocks& blocks, unsigned hosts);

}  // namespace skein

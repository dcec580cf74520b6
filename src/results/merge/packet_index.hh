#pragma once

#include "results/merge/part.hh"

namespace skein {

// The records that come with every real packet. Nearly all of a large part is these.
inline constexpr Kinds kPerPacketKinds = kKinds<Entry, Ending, Hop>;

// Reads those in `part.segments`, on several threads, for their keys and for what else a Part keeps of them.
// Returns where the last block in which they are well formed ends.
uint64_t index_packets(Part& part);

}  // namespace skein

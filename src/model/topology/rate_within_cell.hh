#pragma once

#include "model/topology/bucket_changes.hh"
#include "model/topology/epoch.hh"

namespace skein {

// What a terminal can send over the length of an epoch from `time`, if its cell's other members are idle.
// `own_bps` is its own link's mean then, and `settings` are as from terminal_changes(). A trace's burst that
// is faster than the cell carries only part of its bytes, which are counted for packets of full size.
double rate_within_cell(const Network& network, uint32_t terminal, Direction direction, RunTime time,
                        double own_bps, const BucketChanges::Settings& settings);
// The same for an endpoint's link in that epoch.
double rate_within_cell(const Network& network, const Epoch& epoch, uint32_t endpoint, Direction direction);

}  // namespace skein

#pragma once

#include "model/placement/hot_buckets.hh"
#include "record/records.hh"

namespace skein {

// Whether a real packet that is dropped at `router` may owe that to a cold link on its way there, which is no
// approach. In the exact model it would have held back some of that link's background, and the queue would
// have had more room.
bool lacks_gap(const Network& network, const Slot& slot, const HotBuckets& hot, const Entry& entry,
               NodeId router);

}  // namespace skein

#pragma once

#include <unordered_map>

#include "cluster/capacity/bucket_load.hh"
#include "model/placement/flow_walk.hh"

namespace skein {

// What outages and obstructions do to terminals' links, over as much of one slot as the run has.
class LinkGaps {
 public:
  // It knows the obstructions of these flows' ends.
  LinkGaps(const Network& network, const Slot& slot, std::span<const SampledFlow> samples);

  // These are shares of that time.
  double outage_share(uint32_t terminal) const;
  double obstructed_share(uint32_t terminal) const;
  double lost_to_outage(NodeId sender) const;
  // The share of the packets that leave the sender's link and, `way_s` later, meet the receiver's outage.
  double share_into_outage(NodeId sender, uint32_t receiver, double way_s) const;
  // For the packets that its outage does not lose. Their load is `busy` times the link's rate, and its queue
  // has room for `room_s` at that rate.
  Passage pass_held_outage(uint32_t terminal, double busy, double room_s) const;

 private:
  const Network* network_;
  const Slot* slot_;
  Nanos span_;
  std::unordered_map<uint32_t, double> obstructed_;
};

}  // namespace skein

#pragma once

#include "dataplane/packet/real_packet.hh"
#include "model/link/access_link.hh"

namespace skein {

// A packet at the near end of an endpoint's link. It joined the queue at packet->time. It carries its own
// route, so its epoch may be freed while it waits.
struct Waiting {
  RealHandle packet;
  EpochId epoch{};  // That gave its route.
  AccessRoute route;
  int64_t most_packets = INT64_MAX;  // That may wait, if the queue is counted so.
  Nanos added_delay{0};              // The part of the route's that events add.
  uint64_t key = 0;                  // That its chances are drawn from.
  // In a cell: how long its member had waited for turns when it joined, and how much longer it may.
  Nanos waited_before{0}, longest_wait = Nanos::max();
  NodeId gateway = kNoNode;  // On a ground link: where it goes up to the sky or has come down, if it does.
};

}  // namespace skein

#pragma once

#include <mutex>
#include <vector>

#include "dataplane/peers/transit.hh"
#include "model/topology/epoch.hh"

// When a synthetic terminal's new satellite is on another host, what is left of its downlink's queue follows
// it there. That is known only once the old slot has run, so it is due handoff_time() into the new one. Until
// then the new satellite's packets wait to be booked, which costs them nothing: none could have landed yet.
namespace skein {

// The least delay from a satellite to the ground, in whole windows, and less than an epoch.
Nanos handoff_time(const Network& network);

// Deals the downlinks that come to a host among its workers. Any thread.
class HandoffDealer {
 public:
  HandoffDealer(Transit& transit, HostId host, unsigned workers)
      : transit_(transit), host_(host), dealt_(workers) {}

  // A worker's share of those that have come for this epoch's slot.
  Transit::Queues take(const Epoch& epoch, unsigned worker);

 private:
  Transit& transit_;
  HostId host_;
  std::mutex mutex_;
  std::vector<Transit::Queues> dealt_;
  uint32_t dealt_in_ = 0;  // The number of that slot.
};

}  // namespace skein

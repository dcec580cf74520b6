#pragma once

#include "model/topology/standing_orders.hh"

namespace skein {

// Counts a controller's links against the limits of StandingOrders.
class OrderRoom {
 public:
  explicit OrderRoom(uint32_t satellites) : links_of_(satellites) {}

  size_t most_pairs() const { return StandingOrders::kMostPairsForEach * links_of_.size(); }
  bool is_full() const { return pairs_ == most_pairs(); }
  bool fits(SatellitePair ends) const;
  void take(SatellitePair ends);

 private:
  std::vector<uint32_t> links_of_;
  size_t pairs_ = 0;
};

// Throws InputError, which names the limit, unless there is room for all the ordered links to be up at once.
void check_room(const Network& network, const StandingOrders& orders);

}  // namespace skein

#include "model/topology/order_room.hh"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.hh"
#include "model/topology/network.hh"

namespace skein {

bool OrderRoom::fits(SatellitePair ends) const {
  const uint32_t most = std::max(links_of_[index_of(ends.first)], links_of_[index_of(ends.second)]);
  return !is_full() && most < StandingOrders::kMostLinksOfSatellite;
}

void OrderRoom::take(SatellitePair ends) {
  ++pairs_;
  ++links_of_[index_of(ends.first)];
  ++links_of_[index_of(ends.second)];
}

void check_room(const Network& network, const StandingOrders& orders) {
  if (!orders.links) return;
  OrderRoom room{network.satellites()};
  for (const auto& [ends, link] : *orders.links) {
    if (!link.is_on) continue;
    if (!room.fits(ends)) {
      const std::string limit = room.is_full() ? fmt::format("{} ordered links in all", room.most_pairs())
                                               : fmt::format("{} ordered links on one satellite",
                                                             StandingOrders::kMostLinksOfSatellite);
      throw InputError(fmt::format(R"(links: {} to {} passes the limit of {}; end others with "up": false)",
                                   network.name(ends.first), network.name(ends.second), limit));
    }
    room.take(ends);
  }
}

}  // namespace skein

#include "model/topology/laser_links.hh"

#include <utility>

#include "model/topology/order_room.hh"

namespace skein {
namespace {

SatellitePair ends_of(const LinkPair& pair) { return std::minmax({NodeId{pair.a}, NodeId{pair.b}}); }

std::vector<SatellitePair> sorted_ends(const std::vector<LinkPair>& pairs) {
  std::vector<SatellitePair> ends(pairs.size());
  std::ranges::transform(pairs, ends.begin(), ends_of);
  std::ranges::sort(ends);
  return ends;
}

}  // namespace

LaserLinks::LaserLinks(const Network& network) : network_(network) {
  for (const Shell& shell : network.constellation().shells()) {
    const double sine = trig::sin(trig::radians(shell.cross_plane_max_lat_deg.value_or(90)));
    cross_plane_limit_.insert(cross_plane_limit_.end(), shell.count, sine * sine);
  }
}

const std::vector<LinkPair>& LaserLinks::find(const Sky& sky, uint64_t epoch) {
  look_back(*sky.calendar, epoch);
  found_.clear();
  for (const LinkPair& pair : partners_) {
    if (holds(pair, sky, epoch)) found_.push_back(pair);
  }
  if (!network_.link_plan().pairs().empty() || sky.calendar->orders_at(epoch).links) add_own(sky, epoch);
  return found_;
}

bool LaserLinks::can_link(const LinkPair& pair, std::span<const Vec3> positions) const {
  const Vec3 a = positions[pair.a], b = positions[pair.b];
  const auto too_high = [limit = cross_plane_limit_[pair.a]](Vec3 position) {
    return position.z * position.z > limit * dot(position, position);
  };
  if (pair.cross_plane && (too_high(a) || too_high(b))) return false;
  return clears_ground(network_.scenario().earth, a, b, kLinkClearanceM);
}

void LaserLinks::look_back(const Calendar& calendar, uint64_t epoch) {
  const uint64_t first = calendar.stretch_start(epoch - std::min(epoch, network_.link_plan().setup_epochs()));
  const uint64_t own = calendar.stretch_start(epoch);
  std::erase_if(earlier_, [&](const auto& entry) { return entry.first < first || entry.first >= own; });
  for (uint64_t start = first; start < own; start = calendar.stretch_end(start)) {
    if (const auto [entry, is_new] = earlier_.try_emplace(start); is_new)
      network_.positions(start, entry->second);
  }
  const auto pairing_at = [&](uint64_t start) {
    return network_.constellation().last_pairing(
        network_.scenario().time.orbit_time(network_.epoch_start(start)));
  };
  const std::pair pairings{pairing_at(first), pairing_at(own)};
  if (std::exchange(paired_at_, pairings) != pairings) choose_partners(pairings.first, pairings.second);
}

void LaserLinks::choose_partners(OrbitTime first, OrbitTime last) {
  const Constellation& constellation = network_.constellation();
  partners_ = constellation.link_pairs_at(last);
  std::vector<LinkPair> across = partners_;
  std::erase_if(across, [](const LinkPair& pair) { return !pair.cross_plane; });
  cross_plane_ = sorted_ends(across);
  while (last > first) {
    last = constellation.last_pairing(last - Nanos{1});
    const std::vector<SatellitePair> then = sorted_ends(constellation.link_pairs_at(last));
    std::erase_if(partners_,
                  [&](const LinkPair& pair) { return !std::ranges::binary_search(then, ends_of(pair)); });
  }
}

bool LaserLinks::holds(const LinkPair& pair, const Sky& sky, uint64_t epoch) const {
  const NodeId a{pair.a}, b{pair.b};
  return sky.is_up[pair.a] && sky.is_up[pair.b] && can_link(pair, sky.at_start) &&
         can_link(pair, sky.at_end) && !sky.calendar->is_down(a, b, epoch, epoch) &&
         !sky.calendar->is_setting_up(a, b, epoch) &&
         std::ranges::all_of(earlier_, [&](const auto& entry) { return can_link(pair, entry.second); });
}

void LaserLinks::add_own(const Sky& sky, uint64_t epoch) {
  std::vector<SatellitePair> linked = sorted_ends(found_);
  const auto add = [&](SatellitePair ends) {
    const LinkPair pair{index_of(ends.first), index_of(ends.second),
                        std::ranges::binary_search(cross_plane_, ends)};
    if (std::ranges::binary_search(linked, ends) || !holds(pair, sky, epoch)) return false;
    found_.push_back(pair);
    return true;
  };
  for (const LinkPlan::Listed& listed : network_.link_plan().pairs()) {
    if (listed.is_ready(epoch)) add(listed.ends);
  }
  const StandingOrders::Links* const orders = sky.calendar->orders_at(epoch).links.get();
  if (orders == nullptr) return;

  std::erase_if(found_, [&](const LinkPair& pair) {
    const auto order = orders->find(ends_of(pair));
    return order != orders->end() && order->second.was_off && !order->second.is_ready(epoch);
  });
  linked = sorted_ends(found_);
  // A controller's answers have passed check_room(), but those that a replay reads may not have.
  OrderRoom room{network_.satellites()};
  for (const auto& [ends, order] : *orders) {
    if (order.is_ready(epoch) && room.fits(ends) && add(ends)) room.take(ends);
  }
}

}  // namespace skein

#include "model/topology/terminal_placement.hh"

#include <algorithm>
#include <numeric>

#include "base/errors.hh"
#include "base/huge_array.hh"
#include "base/random.hh"
#include "model/orbit/trig.hh"
#include "model/scenario/draw_keys.hh"
#include "model/topology/site_tree.hh"

namespace skein {
namespace {

// Terminals are drawn as directions: the normal to the ground where they will stand.
Vec3 direction_of(LatLon place) { return site_at(EarthModel::kSphere, place).up; }

// Draws evenly by area from the part of a sphere whose height along `axis` is between two bounds.
class Zone {
 public:
  Zone(LatLon axis, double lowest, double highest)
      : axis_(direction_of(axis)),
        east_(direction_of({0, axis.lon_deg + 90})),
        north_(direction_of({axis.lat_deg + 90, axis.lon_deg})),
        lowest_(lowest),
        highest_(highest) {}

  static constexpr uint64_t kDraws = 2;  // That one direction takes.

  Vec3 draw(Random& random) const {
    const double height = lowest_ + (highest_ - lowest_) * random.uniform();
    const trig::SinCos bearing = trig::sincos(trig::kTurn * random.uniform());
    const double radius = std::sqrt(std::max(0.0, 1 - height * height));
    return axis_ * height + (east_ * bearing.sin + north_ * bearing.cos) * radius;
  }

 private:
  Vec3 axis_, east_, north_;
  double lowest_, highest_;
};

// The terminals before `end`, and after those of the last, are drawn from this zone.
struct ZoneShare {
  Zone zone;
  size_t end = 0;
};

// Each place gets its share to within one terminal; `offset` decides which shares are rounded up.
std::vector<ZoneShare> zones_around(const TerminalGroup& group, double offset) {
  const double angle = std::min(group.radius_m / equator_radius_m(EarthModel::kSphere), trig::kPi);
  double total = 0, so_far = 0;
  for (const WeightedPlace& place : group.places) total += place.weight;
  std::vector<ZoneShare> shares;
  for (const WeightedPlace& place : group.places) {
    so_far += place.weight;
    const auto until = std::min(group.count, static_cast<uint32_t>(so_far / total * group.count + offset));
    if (until > (shares.empty() ? 0 : shares.back().end))
      shares.push_back({{place.place, trig::cos(angle), 1}, until});
  }
  return shares;
}

// The draws are those of one generator with this key, which each task enters at its own first terminal.
std::vector<Vec3> draw_directions(const TerminalGroup& group, uint64_t key, ThreadPool& pool) {
  std::vector<Vec3> directions;
  reserve_huge(directions, group.count);
  if (group.layout == TerminalGroup::Layout::kListed) {
    for (const WeightedPlace& place : group.places) directions.push_back(direction_of(place.place));
    return directions;
  }
  std::vector<ZoneShare> shares;
  if (group.layout == TerminalGroup::Layout::kAround) {
    shares = zones_around(group, Random{key}.uniform());
    key += kGoldenStep;
  } else {
    const Zone band{
        {90, 0}, trig::sin(trig::radians(group.min_lat_deg)), trig::sin(trig::radians(group.max_lat_deg))};
    shares.push_back({band, group.count});
  }
  directions.resize(shares.empty() ? 0 : shares.back().end);
  pool.run_ranges(directions.size(), [&](size_t first, size_t end) {
    Random random{key + first * Zone::kDraws * kGoldenStep};
    auto share = std::ranges::upper_bound(shares, first, {}, &ZoneShare::end);
    for (size_t at = first; at < end; ++at) {
      if (at == share->end) ++share;
      directions[at] = share->zone.draw(random);
    }
  });
  return directions;
}

}  // namespace

std::vector<double> place_group(const Scenario& scenario, const TerminalGroup& group, std::span<Vec3> ups) {
  constexpr size_t kForEachThread = 100'000;
  ThreadPool pool{1, setup_threads(group.count / kForEachThread)};
  const uint64_t key = key_of(scenario.seed, Purpose::kPlacement, key_of_name(group.name));
  const std::vector<Vec3> directions = draw_directions(group, key, pool);
  ensure(directions.size() == ups.size(), "every terminal of a group has a place");
  std::vector<uint32_t> order(directions.size());
  std::iota(order.begin(), order.end(), 0);
  sort_by_cell(
      order, [&](uint32_t drawn) { return directions[drawn]; }, pool);

  pool.run_ranges(order.size(), [&](size_t first, size_t end) {
    for (size_t at = first; at < end; ++at) ups[at] = directions[order[at]];
  });
  std::vector<double> weights(group.layout == TerminalGroup::Layout::kListed ? order.size() : 0);
  for (size_t at = 0; at < weights.size(); ++at) weights[at] = group.places[order[at]].weight;
  return weights;
}

}  // namespace skein

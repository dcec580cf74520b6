// Highway compiles this file once for each instruction set. The loops are left for the compiler to turn into
// vector code, so that the geometry is written once.
#include "model/link/geometry_lanes.hh"

#include "model/topology/link_rates.hh"
#include "model/topology/slot_draws.hh"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/link/geometry_lanes.cc"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace skein::HWY_NAMESPACE {

HWY_FLATTEN void work_out_links(GeometryLanes& lanes, const Network& network, const Epoch& epoch,
                                Direction direction, std::span<const uint32_t> terminals) {
  alignas(64) std::array<uint64_t, GeometryLanes::kCount> terminal;
  alignas(64) std::array<double, GeometryLanes::kCount> height_m, range_squared;
  // Whole vectors are quicker than a few lanes alone, so the last terminal fills those left over.
  constexpr size_t kWidth = std::min<size_t>(HWY_LANES(double), 8);
  const size_t count = (terminals.size() + kWidth - 1) / kWidth * kWidth, last = terminals.size() - 1;
  const uint32_t group = network.group_of(terminals[0]);
  const NodeId* const satellite_of = epoch.slot->satellite_of.data();
  alignas(64) std::array<std::array<double, GeometryLanes::kCount>, 3> up, satellite;
  const auto put = [](auto& lanes_of, size_t at, const Vec3& vector) {
    lanes_of[0][at] = vector.x;
    lanes_of[1][at] = vector.y;
    lanes_of[2][at] = vector.z;
  };
  for (size_t at = 0; at < count; ++at) {
    const uint32_t number = terminals[std::min(at, last)];
    terminal[at] = network.draw_key(number, group);
    put(up, at, network.terminal_up(number));
    put(satellite, at, epoch.positions[index_of(satellite_of[number])]);
  }
  const EarthModel earth = network.scenario().earth;
  for (size_t at = 0; at < count; ++at) {
    const Look look{site_facing(earth, {up[0][at], up[1][at], up[2][at]}),
                    {satellite[0][at], satellite[1][at], satellite[2][at]}};
    height_m[at] = look.height_m;
    range_squared[at] = look.range_squared;
  }
  const auto look_at = [&](size_t at) {
    Look look{{}, {}};
    look.height_m = height_m[at];
    look.range_squared = range_squared[at];
    return look;
  };

  const double rate_bps = lanes.bucket.rate_bps;
  for (size_t at = 0; at < count; ++at) {
    lanes.range_m[at] = look_at(at).range_m();
    lanes.rate_bps[at] = rate_bps;
    lanes.drawn_delay_ns[at] = 0;
  }
  if (lanes.settings.varies_by_slot()) {
    const Calendar& calendar = *epoch.slot->version.calendar;
    const uint64_t seed = network.scenario().seed, slot = calendar.regular_slot(index_of(epoch.id));
    const double spread_ns = real_of(lanes.settings.delay_spread.count());
    const double spread_bps = lanes.settings.noise(direction).rate_spread_bps;
    for (size_t at = 0; at < count; ++at) {
      const SlotDraws draws{seed, terminal[at], slot};
      lanes.drawn_delay_ns[at] = draws.added_delay_ns(spread_ns);
      lanes.rate_bps[at] += draws.added_rate_bps(direction, spread_bps);
    }
    if (spread_bps != 0)
      lanes.rates_end = limiter_end(network, calendar.regular_slot_end(index_of(epoch.id)));
  }
  if (const Horizon horizon = network.terminal_horizon(terminals[0]); horizon.rate_varies()) {
    for (size_t at = 0; at < count; ++at) lanes.rate_bps[at] *= horizon.rate_fraction(look_at(at));
    lanes.rates_end = epoch.end;
  }
}

}  // namespace skein::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace skein {

HWY_EXPORT(work_out_links);

GeometryLanes::GeometryLanes(const Network& network, const Epoch& epoch, Direction direction,
                             std::span<const uint32_t> terminals)
    : settings(network.terminal_settings(terminals[0])), bucket(settings.bucket(direction)) {
  HWY_DYNAMIC_DISPATCH(work_out_links)(*this, network, epoch, direction, terminals);
}

}  // namespace skein
#endif

// Highway compiles this file once for each instruction set. The loops are left for the compiler to turn into
// vector code, so that the draws are written once.
#include "model/link/noise_lanes.hh"

#include "model/link/noise.hh"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/link/noise_lanes.cc"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace skein::HWY_NAMESPACE {

// Each step of a hash waits for the one before, so short loops keep more lanes in flight than one long one.
HWY_FLATTEN void draw_noise(NoiseLanes& lanes, const NoiseLanes::Plan& plan, size_t count) {
  const uint64_t seed = plan.seed;
  const Direction direction = plan.direction;
  constexpr int64_t kLost = NoiseLanes::kLost.count();
  alignas(64) std::array<uint64_t, NoiseLanes::kCount> key, next;
  alignas(64) std::array<int64_t, NoiseLanes::kCount> stop;
  alignas(64) std::array<double, NoiseLanes::kCount> progress, from, to;
  const auto each = [count](auto step) {
    for (size_t at = 0; at < count; ++at) step(at);
  };
  const auto key_links = [&](Purpose purpose) {
    each([&](size_t at) { key[at] = NoiseDraws{seed, direction, lanes.terminal[at]}.link_key(purpose); });
  };
  if (plan.has_jitter) {
    key_links(Purpose::kJitter);
    each([&](size_t at) {
      const NoiseDraws::Leg leg = NoiseDraws::leg_at(lanes.jitter_ns[at], real_of(lanes.leaves[at]));
      stop[at] = leg.stop;
      progress[at] = leg.progress;
    });
    each([&](size_t at) {
      next[at] = key_of(key[at], stop[at] + 1);
      key[at] = key_of(key[at], stop[at]);
    });
    each([&](size_t at) {
      from[at] = first_uniform(key[at]);
      to[at] = first_uniform(next[at]);
    });
    each([&](size_t at) {
      lanes.added[at] =
          whole_of(NoiseDraws::jitter_between(from[at], to[at], progress[at], lanes.jitter_ns[at]));
    });
  } else {
    lanes.added.fill(0);
  }
  if (plan.loses_bursts) {
    key_links(Purpose::kLossBurst);
    each([&](size_t at) {
      key[at] = key_of(key[at], NoiseDraws::span_at(lanes.burst_ns[at], real_of(lanes.leaves[at])));
    });
    each([&](size_t at) { lanes.added[at] |= first_uniform(key[at]) < lanes.burst_loss[at] ? kLost : 0; });
  }
  if (plan.loses_packets) {
    for (size_t at = 0; at < count; ++at) {
      const double draw = NoiseDraws{seed, direction}.for_packet(lanes.packet_key[at]);
      lanes.added[at] |= draw < lanes.packet_loss[at] ? kLost : 0;
    }
  }
}

}  // namespace skein::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace skein {

HWY_EXPORT(draw_noise);

NoiseLanes::Plan::Plan(const Scenario& scenario, Direction its_direction)
    : seed(scenario.seed), direction(its_direction) {
  for (const TerminalGroup& group : scenario.terminal_groups) {
    const LinkNoise& noise = group.settings.noise(direction);
    Settings& settings = groups.emplace_back();
    if (group.settings.cell) continue;
    settings.jitter_ns = real_of(noise.jitter.count());
    settings.burst_ns = real_of(std::max(noise.loss_burst, Nanos{1}).count());
    (noise.loss_burst > Nanos{0} ? settings.burst_loss : settings.packet_loss) = noise.loss;
    has_jitter |= settings.jitter_ns > 0;
    loses_bursts |= settings.burst_loss > 0;
    loses_packets |= settings.packet_loss > 0;
  }
}

// Whole vectors are quicker than a few lanes alone.
void NoiseLanes::draw(const Plan& plan, size_t count) {
  constexpr size_t kWidest = 8;
  for (; count % kWidest != 0; ++count) {
    set(count, 0, {}, RunTime{});
    set_packet(count, {}, 0);
  }
  HWY_DYNAMIC_DISPATCH(draw_noise)(*this, plan, count);
}

}  // namespace skein
#endif

#pragma once

#include <algorithm>
#include <cmath>

#include "base/lane_math.hh"
#include "model/scenario/scenario.hh"

namespace skein {

// The draws for the packets on one direction of a terminal's link. They follow from time and the packet
// alone, so a link keeps no state for them, and any host draws the same. Times are whole nanoseconds in
// doubles, and nothing branches, so that a loop over many packets becomes vector code.
struct NoiseDraws {
  uint64_t seed = 0;
  Direction direction{};
  uint64_t terminal = 0;  // Its Network::draw_key().

  // See jitter_at().
  //
  // Jitter must be continuous in time, and uniform at every instant. Linear interpolation between two draws
  // would not be uniform. So a point moves round a circle, by the shorter arc from one random angle to the
  // next, and the jitter is its distance along the circle from angle 0.
  static double jitter_ns(uint64_t key, double most_ns, double time_ns) {
    const Leg leg = leg_at(most_ns, time_ns);
    return jitter_between(first_uniform(key_of(key, leg.stop)), first_uniform(key_of(key, leg.stop + 1)),
                          leg.progress, most_ns);
  }
  uint64_t jitter_key() const { return link_key(Purpose::kJitter); }

  // A packet is lost if one of these is below the link's loss. Bursts are spans of time.
  double for_packet(uint64_t packet_key) const {
    return first_uniform(key_of(seed, Purpose::kLoss, direction, packet_key));
  }
  double for_burst(double burst_ns, double time_ns) const {
    return first_uniform(key_of(link_key(Purpose::kLossBurst), span_at(burst_ns, time_ns)));
  }

  // Their steps, which NoiseLanes takes for many packets at a time.
  struct Leg {
    int64_t stop;     // The number of the angle that the point has left.
    double progress;  // From 0 to 1.
  };
  [[gnu::always_inline]] uint64_t link_key(Purpose purpose) const {
    return key_of(seed, purpose, terminal, direction);
  }
  [[gnu::always_inline]] static Leg leg_at(double most_ns, double time_ns) {
    const double leg = std::max(2 * most_ns, 1.0), stop = std::trunc(time_ns / leg);
    return {whole_of(stop), (time_ns - stop * leg) / leg};
  }
  [[gnu::always_inline]] static double jitter_between(double from, double to, double progress,
                                                      double most_ns) {
    const auto from_top = [](double angle) { return angle - std::floor(angle + 0.5); };
    return std::trunc(most_ns * (2 * std::fabs(from_top(from + progress * from_top(to - from)))));
  }
  [[gnu::always_inline]] static int64_t span_at(double burst_ns, double time_ns) {
    return whole_of(std::trunc(time_ns / burst_ns));
  }
};

}  // namespace skein

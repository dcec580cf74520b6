#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/random.hh"
#include "base/time.hh"
#include "model/topology/logarithm.hh"

namespace skein {

// Exponential on and off periods, as the rates at which they end. Both are 0 for a flow that is always on.
struct OnOff {
  double on_ends_per_s = 0, off_ends_per_s = 0;
  double peak_over_mean = 1;
  double born_share = 1;  // Of the packets that the flow would send without a sample.

  static OnOff of(Nanos on, Nanos off) {
    if (off == Nanos{0}) return {};
    return {1 / to_seconds(on), 1 / to_seconds(off), to_seconds(on + off) / to_seconds(on)};
  }
};

// The times between one flow's packets. A flow is on at each of its packets and remembers nothing else, so
// its gaps are independent, and their law is exactly a mixture of two exponentials: a short one, and a long
// one that stands for the off periods. So no period is ever drawn. journal/thin-flows.md has the derivation.
struct Gaps {
  double short_ns = 0, long_ns = 0;  // The two means.
  double long_share = 0;

  static Gaps of(double packets_per_s, const OnOff& periods) {
    return at_peak(packets_per_s * periods.peak_over_mean, periods);
  }
  // The same by the packets a second while it is on. Nothing branches, so a loop of these becomes vector
  // code.
  static Gaps at_peak(double peak, const OnOff& periods) {
    const double switching = periods.on_ends_per_s + periods.off_ends_per_s;
    const double root = std::sqrt((peak - switching) * (peak - switching) + 4 * peak * periods.on_ends_per_s);
    const double fast = (peak + switching + root) / 2;  // Exactly `peak`, if it is always on.
    const double slow_ns = 1e9 * fast / (peak * periods.off_ends_per_s);
    return {1e9 / fast, periods.on_ends_per_s == 0 ? 0 : slow_ns, (fast - peak) / root};
  }

  // The law of the wait for the next packet from an arbitrary instant, which more often falls in a long gap.
  Gaps in_steady_state(double packets_per_s) const {
    return {short_ns, long_ns, long_share * long_ns * packets_per_s / 1e9};
  }

  // The law itself: the gap that 64 random bits stand for. It has no counter, so any law's draws can be
  // undone.
  double ns_from(uint64_t bits) const {
    // The product is evenly spread among the draws that choose either exponential, however few they are.
    return exponential(bits * kGoldenStep) * (one_to_two(bits) - 1 < long_share ? long_ns : short_ns);
  }

  // Moves a flow's counter on, and returns a whole number of nanoseconds. It is at least 1, which makes a
  // packet's flow and birth time its name.
  double draw_ns(uint64_t& counter) const { return gap_at(counter += kGoldenStep); }
  // Moves it back, and returns the gap that it last drew.
  double undraw_ns(uint64_t& counter) const { return gap_at(std::exchange(counter, counter - kGoldenStep)); }

  bool operator==(const Gaps&) const = default;

 private:
  double gap_at(uint64_t counter) const {
    constexpr double kLongestNs = 0x1p50;  // 13 days: longer than any run.
    const double ns = ns_from(mix(counter));
    // Doubles from 2^52 on have no fraction. They are in the order of their bits, which clamp without a
    // branch.
    const auto bits_of = [](double whole) { return std::bit_cast<int64_t>(whole + 0x1p52); };
    return std::bit_cast<double>(std::min(std::max(bits_of(ns), bits_of(1)), bits_of(kLongestNs))) - 0x1p52;
  }
};

}  // namespace skein

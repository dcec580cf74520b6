#pragma once

#include "model/traffic/gaps.hh"

namespace skein {

// The same law as Gaps, in a form that lets a host pass over a whole burst of packets without drawing them. A
// burst lasts for an exponential time, and has Poisson births at the peak rate. Then comes an exponential
// pause, which ends with a packet and a new burst. journal/other-hosts-flows.md has the derivation.
//
// A burst remembers nothing, so a long one is cut into pieces. Those have no pause or packet between them.
// A sample has the whole flow's pieces, so that its bursts come at the same times, and thins only their
// births. Times are whole nanoseconds, and nothing branches, so that loops of these become vector code.
struct Bursts {
  // Each piece has 2^32 of a flow's random draws: its length, its pause, and then the gaps before its births.
  static constexpr int kPieceShift = 32;
  static constexpr uint64_t kPieceStep = kGoldenStep << kPieceShift, kAtFirstBirth = 3 * kGoldenStep;

  struct Piece {
    uint64_t counter = 0;  // Before its first draw.
    double end_ns = 0;
    double first_birth_ns = 0;  // It has none if this is not before its end.
  };

  double gap_ns = 0, burst_ns = 0, pause_ns = 0;  // Means.
  double born_share = 1;

  static Bursts at_peak(double peak, const OnOff& periods) {
    constexpr double kEndless = 1e100;
    const double whole_peak = peak / periods.born_share;
    const Gaps gaps = Gaps::at_peak(whole_peak, periods);
    const double ends_per_s = 1e9 / gaps.short_ns - whole_peak;
    const double mean_ns = 1e9 / (ends_per_s < 1e9 / kEndless ? 1e9 / kEndless : ends_per_s);
    return {1e9 / peak, periods.on_ends_per_s == 0 ? kEndless : mean_ns, gaps.long_ns, periods.born_share};
  }

  // If not, a burst would take more draws than it saves.
  bool are_long() const { return burst_ns >= 8 * gap_ns * born_share; }
  double share_of_time() const { return burst_ns / (burst_ns + pause_ns); }

  // The piece at `counter`. One that follows a pause starts with a packet, unless the sample leaves that out.
  Piece piece(uint64_t counter, double start_ns, bool follows_pause) const {
    uint64_t of_gap = counter + 2 * kGoldenStep;
    const double first_gap_ns = Gaps{gap_ns}.draw_ns(of_gap);
    const double wait_ns = one_to_two(mix(counter)) - 1 < born_share ? 0 : first_gap_ns;
    return {counter, start_ns + length_ns(counter), start_ns + (follows_pause ? wait_ns : first_gap_ns)};
  }
  Piece after(const Piece& before) const {
    const double wait_ns = pause_after_ns(before.counter);
    return piece(before.counter + kPieceStep, before.end_ns + wait_ns, wait_ns > 0);
  }

  double length_ns(uint64_t counter) const {
    const double uncut_ns = Gaps{burst_ns}.draw_ns(counter), most_ns = longest_ns();
    return uncut_ns < most_ns ? uncut_ns : most_ns;
  }
  // 0 if the burst goes on.
  double pause_after_ns(uint64_t counter) const {
    const double uncut_ns = Gaps{burst_ns}.draw_ns(counter), wait_ns = Gaps{pause_ns}.draw_ns(counter);
    return uncut_ns < longest_ns() ? wait_ns : 0;
  }

 private:
  // A host that takes a flow over draws its piece's births so far, so a piece must not have too many.
  double longest_ns() const { return 50e6 + 256 * gap_ns * born_share + 0x1p52 - 0x1p52; }
};

}  // namespace skein

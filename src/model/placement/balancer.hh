#pragma once

#include <optional>
#include <span>
#include <vector>

#include "model/placement/plane_cut.hh"
#include "model/placement/relief.hh"

namespace skein {

// Says when the hosts' Pace calls for another cut of the planes. It does no I/O and reads no clock.
class Balancer {
 public:
  struct Advice {
    std::vector<double> speeds;     // Each host's. 0 for one that should have no satellites.
    std::vector<Laggard> relieved;  // Those of them that have some now.
    double occupied = 1;            // The share of the wall time that the busiest host needs.
    double rate = 1;                // Seconds of the run, a second.
  };

  // `shares` are the speeds by which the first cut was made, in any unit.
  Balancer(std::vector<double> shares, Circumstances circumstances);

  void note(HostId host, const Effort& effort);
  // For a move at this time. Until then hosts may be found slow, but their shares are not judged.
  void start_afresh(RunTime time);

  // Offline under a heavy load, after every spell. Otherwise, if some host is short of time or holds the
  // others up. `working` are those of `hosts` with satellites.
  std::optional<Advice> take_advice(HostSet hosts, HostSet working);
  // For the first cut of the run, which is due before any advice. Empty if the rehearsal's are no worse.
  std::vector<double> first_speeds(HostSet working) const {
    const bool are_sound = circumstances_.moves_freely() && !circumstances_.share_a_machine && !coming_move_;
    return are_sound ? meter_.first_speeds(working) : std::vector<double>{};
  }

 private:
  void follow(const Pace& pace, std::span<const double> measured, HostSet working);
  double occupied(const Pace& pace, HostId host) const;
  bool is_short_of_time(const Pace& pace, HostSet working) const;

  PaceMeter meter_;
  Circumstances circumstances_;
  std::vector<double> speeds_;  // As last measured, with satellites.
  std::vector<double> shares_;  // The same, changed only by what is beyond doubt.
  std::optional<RunTime> coming_move_;
  size_t rest_ = 0;  // In spells.
};

// Speeds that are measured once are noisy by about this much.
inline constexpr double kClearGainByMoving = 1.1;

// Another placement, if at these speeds it would make the busiest host `least_gain` times as fast, or if a
// host with a speed of 0 has satellites.
std::optional<std::vector<HostId>> better_placement(const PlaneCutter& cutter,
                                                    std::span<const HostId> host_of,
                                                    std::span<const double> speeds,
                                                    double least_gain = kClearGainByMoving);

}  // namespace skein

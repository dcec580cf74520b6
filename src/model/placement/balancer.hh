#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "model/placement/plane_cut.hh"

namespace skein {

// What a host has done from the run's start until a whole second of run time.
struct Labour {
  RunTime time{};
  double work = 0;       // In the hops of load_forecast.hh.
  double busy_s = 0;     // For which its mean thread had work.
  double holding_s = 0;  // For which its engine waited for nothing but its own threads.
  double behind_s = 0;   // For which it was late.
};

// Says when hosts' speeds call for another cut of the planes. It does no I/O and reads no clock.
//
// A host's speed is its work over the time that it needed for it, so a slot that happens to be heavy does not
// make it seem slow. It counts as the better of its last two seconds, so neither does one stall.
class Balancer {
 public:
  // Offline no host has time to spare.
  Balancer(unsigned hosts, bool offline) : efforts_(hosts), offline_(offline) {}

  void note(HostId host, const Labour& effort);
  // For a move at this time. What hosts did before it no longer counts.
  void start_afresh(RunTime time);

  // Every host's speed, if some host is short of time. Each answer is from seconds that the last did not
  // have.
  std::optional<std::vector<double>> take_speeds();

 private:
  std::vector<std::deque<Labour>> efforts_;  // Each host's latest.
  bool offline_;
  RunTime from_{};
};

// Another placement, if at these speeds it would clearly relieve the busiest host.
std::optional<std::vector<HostId>> better_placement(const PlaneCutter& cutter,
                                                    std::span<const HostId> host_of,
                                                    std::span<const double> speeds);

}  // namespace skein

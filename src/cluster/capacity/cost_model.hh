#pragma once

#include <cmath>
#include <string>
#include <vector>

#include "cluster/capacity/survey.hh"
#include "dataplane/scheduler/thread_plan.hh"

namespace skein {

// A worker's time for one plain hop, with its share of all other work, where the engine has not been timed.
// It is what `skein check` times for Halyard on 16 cores of a Zen 5.
inline constexpr double kUsualHopNs = 17;
// A busier worker is too slow to catch up after a burst or a stall. Workers cannot help those of another
// host, but must wait for them, so several hosts need more slack.
constexpr double most_busy(size_t hosts) { return hosts == 1 ? 0.7 : 0.6; }
// With a lead only the mean pace counts, but the feed and the front take their share, and a lead that is used
// up is worse than none. Hosts with slack no longer wait for each other at every step.
inline double most_busy(size_t hosts, const Background& background) {
  if (!background.has_lead()) return most_busy(hosts);
  return hosts > 1 && background.has_slack() ? 0.7 : 0.6;
}

// The resources that one host may use.
struct HostRoom {
  // As `run` would make it on that host.
  ThreadRequest thread_request(double share = 0) const;

  std::string name;
  unsigned cores = 1;
  bool is_pinned = false;    // By --cores, which keeps applications elsewhere.
  unsigned other_cores = 0;  // Then its share of the machine's other cores.
  unsigned hosts_on_machine = 1;
  unsigned workers = 0;  // From --workers.
  bool offline = false;
  bool has_network = false;  // Some host of the run is on another machine.
  bool may_steer = true;
  double hop_ns = kUsualHopNs;
  bool is_measured = false;
  double memory_bytes = 0;
  double network_bytes_per_s = 0;  // 0 if it is not known.

  // The memory that it took in a rehearsal, and how much of the run that covered.
  struct Weighed {
    double bytes = 0;
    Nanos after{0};
  };
  std::optional<Weighed> weighed{};

  // From the rehearsal before a run, as in ThreadRequest and HostPower.
  std::optional<double> network_cores{};
  bool is_slow = false, rests = false, has_front = false;
};

// To one that was measured.
void set_speed(std::span<HostRoom> rooms, double hop_ns);

// An amount of some resource that a scenario needs: a fixed part, and one that grows with --scale.
struct Need {
  double fixed = 0;
  double scaled = 0;  // Grows with --scale.

  double total() const { return fixed + scaled; }
  // The most by which --scale could be multiplied. Below 0 if even the fixed part is too much.
  double headroom(double supply) const { return (supply - fixed) / scaled; }
};

// What a scenario asks of one host.
struct HostNeeds {
  ThreadPlan plan;
  unsigned workers = 0;      // The fewest that keep time, or 0 if no number does.
  unsigned cores = 0;        // For the emulator, with those workers. Applications need their own.
  double work_cores = 0;     // Forwarding, if it were spread evenly.
  double frame_cores = 0;    // The part of that for packets that cross between hosts.
  double busy = 0;           // The busiest worker's share of its time, with the plan's workers.
  double most_busy = 0;      // Up to which it keeps time.
  double work_headroom = 0;  // With `plan.most_workers`.
  Need memory_bytes;
  double crossings_per_s = 0;  // Sent or received, whichever is more.
  Need network_bytes_per_s;
};

// `rooms` has one entry for each of the placement's hosts. Throws InputError for too many workers.
std::vector<HostNeeds> estimate_needs(const Network& network, const Demand& demand,
                                      const Placement& placement, const Survey& found,
                                      std::span<const HostRoom> rooms);

}  // namespace skein

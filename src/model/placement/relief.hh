#pragma once

#include <span>
#include <string>
#include <vector>

#include "model/placement/pace.hh"

// Which hosts hold the others up, and whether the run would do better without them. The same rule serves
// before a run and during it.
namespace skein {

struct Circumstances {
  // No real packet waits for a move, and there is work enough to repay one.
  bool moves_freely() const { return offline && !is_light; }

  bool offline = false;
  bool is_light = false;  // Any one host could carry the load.
  // Hosts that share a machine disturb each other, so it takes more to single one out.
  bool share_a_machine = false;
  // On the very same cores, which host stalls in the second of a rehearsal is chance.
  bool ignores_stalls = false;
  bool has_slack = false;
};

struct Laggard {
  enum class Fault : uint8_t { kStalls, kTheft, kNetwork, kSpeed };

  HostId host{};
  Fault fault{};
  double amount = 0;       // The figure that describe() gives.
  bool is_needed = false;  // The others would do worse without it.
};

// Such as "it stood still for 40% of the time".
std::string describe(const Laggard& laggard);

// A host that needs less of each second than this catches up after a stall.
inline constexpr double kRoomToSpare = 0.6;

// Each host's work in a second, if its threads or its network were never idle. 0 for one that did none.
std::vector<double> speeds_of(const Pace& pace, HostSet hosts);

// The worst first. Those that are needed come last, and one host at least is no laggard.
std::vector<Laggard> find_laggards(const Pace& pace, HostSet hosts, std::span<const double> speeds,
                                   Circumstances circumstances);

}  // namespace skein

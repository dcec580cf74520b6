#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "base/host_set.hh"
#include "model/placement/effort.hh"

namespace skein {

// How some hosts have fared lately. No single stall or heavy moment shows in it.
struct Pace {
  struct Host {
    double work = 0;     // In a second of the run.
    double working = 0;  // The seconds that its threads need for that.
    double stalled = 0;  // A share of the wall time.
    double late = 0;     // Likewise: behind the clock, and waiting for nothing but its own threads.
    double stolen_cores = 0;
    double crowded =
        0;             // A share of the wall time. It is no fault of the host's, and `stalled` leaves it out.
    double doubt = 0;  // `working` may be off by this share.
    double rate = 0;   // Seconds of the run, a second.
  };
  // Two hosts gain one lookahead with each trip of a frame. So each of these trips, over their lookahead, is
  // the wall time that they need for a second of the run.
  struct Pair {
    double quickest = 0, usual = 0;
    Nanos lookahead{0};
  };

  const Pair& between(HostId a, HostId b) const { return pairs[index_of(a) * hosts.size() + index_of(b)]; }
  // Trailing the clock by a few milliseconds changes no answer.
  bool is_kept() const { return drift <= 0.01; }

  std::vector<Host> hosts;
  std::vector<Pair> pairs;
  double drift = 0;  // How much further the hosts fall behind the clock, in seconds a second.
};

// Cuts hosts' Efforts into spells of wall time, and makes a Pace of the latest. A run that has nearly stopped
// is thus judged as soon as any other. It does no I/O and reads no clock.
class PaceMeter {
 public:
  static constexpr size_t kFewestSpells = 6;

  PaceMeter(unsigned hosts, Nanos spell) : spell_(spell), latest_(hosts) {}

  void note(HostId host, const Effort& effort);
  // What hosts did before they had all got this far no longer counts.
  void start_afresh(RunTime time);
  // Of these hosts, if all have finished one more spell, and there are enough. Only those in `pacemakers`
  // count for the drift.
  std::optional<Pace> take(HostSet hosts, HostSet pacemakers);
  // Each host's work in a second of its threads' time since the run's start, and 0 for the others. Empty
  // until all of `hosts` have worked for two spells, and once there is a Pace.
  std::vector<double> first_speeds(HostSet hosts) const;

 private:
  using Moment = std::vector<Effort>;  // Each host's.

  template <typename Measure>
  std::vector<double> each_spell(size_t latest, const Measure& measure) const;
  Pace::Host pace_of(size_t host) const;
  Pace::Pair pace_of(size_t a, size_t b) const;
  double doubt_of(size_t host) const;
  double stalled_share(size_t host) const;
  double drift_of(size_t host) const;

  Nanos spell_;
  RunTime from_{};
  Moment latest_;
  std::deque<Moment> moments_;  // Between spells.
};

}  // namespace skein

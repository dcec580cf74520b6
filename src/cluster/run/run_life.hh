#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/host_timeout.hh"
#include "cluster/run/digest_check.hh"
#include "cluster/run/lag_limit.hh"
#include "cluster/run/run_ports.hh"

namespace skein {

struct RunRules {
  std::vector<std::string> hosts;
  HostId self{};
  Nanos duration{};
  bool offline = false;
  bool stop_on_host_loss = false;
  bool is_replay = false;  // It takes no changes.
  HostTimeout timeout;
  std::set<std::string> ending_apps;  // If there are any, the run ends once they all have.
  // Run time 0 must be `start_offset` past a multiple of `start_period` in Unix time.
  Nanos start_period{1}, start_offset{0};
  std::function<void()> before_start;  // The first host calls it once, before it fixes the start.
};

// The state machine of a run on one host, from being ready to its goodbye: when to start, stop, drain and
// save, and what to do about a lost host or a change. It does no I/O and never waits. Only state() is for
// other threads.
class RunLife {
 public:
  RunLife(RunRules rules, RunWork& work, RunTransport& transport);

  // What is heard takes effect at the next step.
  void hear(const News& news);
  // Call it every 10 ms or so, with the host's own time, until is_over(). Throws if the run cannot start.
  void step(Nanos now);

  // Ends the run on every host, as soon as it has started.
  void ask_to_stop() { asked_ = asked_.value_or(Stop::Reason::kAsked); }
  // Ends it on this host alone, which the others then count as lost.
  void abandon() { asked_ = Stop::Reason::kFailed; }

  RunState state() const { return state_; }
  bool is_over() const { return state_ >= RunState::kEnded; }
  // Every host's latest Progress, this one's included.
  const std::vector<Progress>& hosts() const { return hosts_; }

 private:
  // What this host held at its last look, while the network drains.
  struct Look {
    Nanos time{};
    bool is_closed = false, empty = false;
    Totals totals;
  };

  // run_life.cc
  void hear(HostId from, const Progress& progress);
  void hear(HostId /*from*/, const AgreedStart& start) { start_ = start; }
  void hear(HostId from, const EpochDigest& digest) { digests_.add(from, digest); }
  void hear(HostId /*from*/, const Stop& stop) { stops_.push_back(stop); }
  void hear(HostId from, const Round& round);
  void hear(HostId from, const Confirmation& confirmation) { changes_.hear(from, confirmation); }
  void hear(HostId from, const LoadReport& report) { work_.take_loads(from, report); }
  void wait_for_start();
  void agree_on_changes();
  void look_after_run();
  void check_own_health();
  bool have_ending_apps_ended() const;
  void note_stalls();
  std::string stood_still() const;
  void cut_dead_peers();
  bool watch_peers();
  void record_losses();
  void check_digests();
  void end_early(const Stop& stop);
  void enter(RunState state);
  void report();
  bool is_stopped() const { return end_ < RunTime{rules_.duration}; }
  const std::string& name_of(HostId host) const { return rules_.hosts[index_of(host)]; }

  // run_life_end.cc
  void move_toward_end();
  void drain();
  void look_at_packets();
  void wind_up();
  bool peers_have_reached(RunState state);
  void give_up(Stop::Reason reason, const std::string& why);

  RunRules rules_;
  RunWork& work_;
  RunTransport& transport_;

  std::atomic<RunState> state_{RunState::kPreparing};
  Nanos now_{};  // The host's own time, less `stalled_`.
  Nanos stalled_{};
  Nanos waiting_since_{};  // When the state began.
  Nanos next_report_{};
  RunTime end_;                  // The scenario's duration, or the time of the stop.
  RunTime first_stop_ = kNever;  // Of any host's applications. This host may have heard another stop first.
  RunTime last_awake_{};
  HostSet lost_ = 0, failing_ = 0;
  std::vector<Nanos> last_in_reach_;
  std::map<HostId, Nanos> lost_elsewhere_;  // Peers that others have just lost, and when that was heard.
  std::vector<Progress> hosts_;
  bool waits_ = false;  // For a silent peer.
  LagLimit lag_limit_;
  DigestCheck digests_;
  ChangeLog changes_;
  Look look_;
  Stillness still_;
  Nanos stuck_for_{};  // How long the engine has made no progress in the drain.

  // Heard, and not yet acted on.
  std::optional<AgreedStart> start_;
  std::optional<Stop::Reason> asked_;
  std::vector<Stop> stops_;
  std::vector<News::Loss> losses_;
  bool peer_waits_ = false;
};

}  // namespace skein

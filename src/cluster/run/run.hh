#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "cluster/archive/enrolment.hh"
#include "cluster/clock/shared_clock.hh"
#include "cluster/run/local_work.hh"
#include "cluster/run/run_snapshot.hh"

namespace skein {

// The thread that drives a run on this host: it steps RunLife, and stands between that and the host's other
// threads. One thread calls prepare, carry_out and put_away, in that order. Until put_away, any thread may
// make the other calls.
class HostRun {
 public:
  HostRun(const HostContext& host, RunPlan plan)
      : store_(host.archive.store()),
        replicator_(host.archive.replicator()),
        plan_(std::move(plan)),
        work_(host, plan_) {}
  ~HostRun();

  // Builds this host's shard, saves the scenario, and agrees on the start with the others.
  void prepare();
  // Returns when the network has drained, this host's part is saved and its peers have said goodbye.
  void carry_out();
  void put_away();

  const std::string& id() const { return plan_.run; }
  void adopt(Caller& caller) { work_.peers().mesh().adopt(caller); }
  // As in RunLife.
  void stop() { stop_wanted_ = true; }
  void abandon() { abandoned_ = true; }

  // To be called several times a second. If a disk that does not answer is holding the run up, and some peer
  // could go on, the host leaves the run without the run's thread. Returns whether the disk keeps it from the
  // run.
  bool hear_of_disk(bool is_stalled, const std::string& why);

  std::future<ChangeOutcome> request_change(ChangeRequest request) {
    return work_.peers().request_change(std::move(request));
  }

  bool has_started() const { return state() >= RunState::kRunning; }
  // Only draining and saving are left.
  bool is_ending() const { return state() >= RunState::kStopping; }
  RunSnapshot snapshot() const;

  // These need has_started().
  const RunHeader& header() const { return work_.header(); }
  LiveFeed& live() { return work_.live(); }
  Shard& shard() { return work_.shard(); }
  const ShardLayout& layout() const { return work_.layout(); }
  const std::string& host_name(HostId host) const { return plan_.hosts[index_of(host)]; }
  HostId self() const { return work_.self(); }

 private:
  void step(Nanos longest_wait);
  RunState state() const;
  bool is_held_up() const;

  Store& store_;
  const Replicator* const replicator_;
  const RunPlan plan_;
  std::optional<StartWatch> start_watch_;
  std::optional<Enrolment> enrolment_;  // Outlives `work_`, which seals the part.
  LocalWork work_;
  // Requests from other threads, for the next step.
  std::atomic<bool> stop_wanted_ = false, abandoned_ = false;
  std::atomic<Nanos> stepped_at_ = own_time(), stopping_since_ = own_time();

  std::mutex parting_;       // Guards the four below.
  bool has_parted_ = false;  // The peers are disconnected.
  bool has_left_ = false, is_disk_stalled_ = false;
  Nanos in_the_way_since_ = own_time();

  mutable std::mutex mutex_;  // Guards the making of `life_`, and those below it.
  std::optional<RunLife> life_;
  std::shared_ptr<const RunHeader> header_;  // From the start on.
  std::vector<Progress> hosts_;              // As of the last step.
  std::vector<Counts> told_;                 // As in RunSnapshot.
};

}  // namespace skein

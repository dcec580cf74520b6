#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <mutex>
#include <optional>
#include <shared_mutex>

#include "cluster/protocol/control_channel.hh"
#include "cluster/run/last_words.hh"
#include "cluster/run/rehearsal.hh"
#include "cluster/run/run.hh"
#include "cluster/run/stored_words.hh"
#include "cluster/store/disk_watch.hh"
#include "cluster/store/upkeep_clock.hh"

namespace skein {

struct HostOptions {
  Cluster cluster;
  std::string name;
  // For a host that lives for one run: the store that it shares with the others, in place of copies.
  std::filesystem::path shared_store;
  bool is_by_cluster_up = false;
  Arrival arrival;
  SoundFiles sound_files;                  // What the Host before it in this process knew.
  std::shared_ptr<FileDescriptor> socket;  // And where it listened, if this one is to listen there too.
};

// A host's process: it answers clients and peers, keeps its store, and takes part in one run at a time.
class Host {
 public:
  // Listens at once, but answers questions about results only after restore().
  explicit Host(HostOptions options);
  // Leaves the run, if there is one.
  ~Host();

  // Replaces what is missing, or is found damaged. Returns what is still wrong.
  std::vector<std::string> restore();
  // Reads some of what is unread. Brings objects back to three copies and concludes deserted runs, if
  // UpkeepClock says so. Call it many times a second, and again at once if it returns true.
  bool maintain();
  // Whether it has read its store, and has had a round of repair since.
  bool is_checked() const { return !replicator_ || replicator_->check() == StoreCheck::kDone; }

  // Ends the run on every host, and returns when this one has put it away.
  void finish_run();
  bool is_told_to_shut_down() const { return shutting_down_; }
  // What another Host is to be made with, once this one has been asked to restart and is no longer needed.
  std::optional<HostOptions> successor();

 private:
  void serve(Caller& caller);
  void serve_client(ControlChannel& client, std::shared_ptr<void> stay);
  // The host does not restart while the answer is kept. It is null if that is too late.
  std::shared_ptr<void> put_off_restart();
  void hear_of_disk(bool is_stalled);
  void answer(ControlChannel& client, const AskSetup& request);

  // Each sends the request's answer. host_requests.cc
  void answer(ControlChannel& client, const Reserve& request);
  void answer(ControlChannel& client, const AskRehearsal& request);
  void answer(ControlChannel& client, const AskStatus& request);
  void answer(ControlChannel& client, const AskLive& request);
  void answer(ControlChannel& client, const AskScene& request);
  void answer(ControlChannel& client, const AskStop& request);
  void answer(ControlChannel& client, const AskChange& request);
  void answer(ControlChannel& client, const AskExec& request);
  void answer(ControlChannel& client, const AskRepair& request);
  void answer(ControlChannel& client, const AskRestart& request);
  void answer(ControlChannel& client, const AskTakeOver& request);
  void answer(ControlChannel& client, const AskPassOn& request);
  void answer(ControlChannel& client, const HandedOver& request);
  void answer(ControlChannel& client, const AskShutDown& request);
  void answer(ControlChannel& client, const AskHoldings& request);
  void answer(ControlChannel& client, const Hold& request);
  void answer_from_archive(ControlChannel& client, const ControlMessage& request);
  // checkup_requests.cc
  void answer(ControlChannel& client, const AskCheckup& request);
  void answer(ControlChannel& client, const AskPeerCheckup& request);
  static void answer(ControlChannel& client, const AskEcho& request);
  void refuse_if_busy() const;

  void take_part(ControlChannel& client, RunPlan plan);
  HostRun& started_run();
  HostRun& started_run(const std::string& id);
  std::string reserved_run() const;
  void wait_until_restored();
  bool is_idle() const;
  void do_round();
  // For what another host could answer. Throws CatchingUp.
  void require_restored();
  // With `mutex_` held. A host that shares its store has nothing to copy.
  bool is_catching_up() const { return replicator_ && !restored_; }
  std::vector<std::string> rescue_output();
  RepairReport repair(bool is_asked, bool at_once);
  static std::vector<std::string> trouble_in(RepairReport report);

  const Cluster cluster_;
  const HostSpec spec_;
  const bool is_by_cluster_up_;
  const std::string users_file_;
  const std::string process_;  // As in Setup.
  const Credentials credentials_;
  FileDescriptor claim_;
  Store store_;
  std::unique_ptr<Replicator> replicator_;
  Archive archive_;
  HostContext context_;
  StoredWords stored_words_{store_, spec_.name};
  Deadline next_offer_{};  // Of output that this disk cannot store, to the other hosts.
  UpkeepClock upkeep_{system_scheduler().now()};

  std::atomic<bool> shutting_down_ = false, stop_wanted_ = false;
  mutable std::shared_mutex mutex_;
  std::condition_variable_any changed_;
  bool restored_ = false;
  std::string reserved_for_;                         // A run's id, from its Reserve until it is put away.
  std::optional<RunSnapshot> last_snapshot_;         // From when that run is put away until the next.
  std::optional<std::pair<Scene, Live>> last_live_;  // Of the last run that ended: all of its live feed.
  LastWords last_words_;
  std::list<Hold> holds_;
  std::optional<Cluster> next_cluster_;  // See AskRestart.
  HostRun* run_ = nullptr;               // Valid while `mutex_` is held.
  int restart_put_off_ = 0;
  bool is_restarting_ = false;
  bool is_rehearsing_ = false;
  Rehearsal* rehearsal_ = nullptr;  // Likewise.

  std::atomic<int> callers_ = 0;
  std::atomic<bool> is_unfit_ = false;  // Its disk is stalled, and it is in no run that could go on.
  DiskWatch disk_watch_;

  Listener listener_;
};

}  // namespace skein

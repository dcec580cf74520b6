#pragma once

#include <deque>
#include <functional>
#include <future>
#include <optional>

#include "base/thread_failures.hh"
#include "cluster/run/balance_watch.hh"
#include "cluster/run/control_loop.hh"
#include "cluster/run/core_affinity.hh"
#include "cluster/run/crowding_meter.hh"
#include "cluster/run/live_sky.hh"
#include "cluster/run/own_part.hh"
#include "cluster/run/run_life.hh"
#include "cluster/run/shard.hh"
#include "cluster/run/usage.hh"

namespace skein {

// The parts of a host that outlive any one run.
struct HostContext {
  const Cluster& cluster;
  const Credentials& credentials;
  Archive& archive;
};

// Throws InputError if the plan does not list this host.
HostId position_of(const std::string& name, const RunPlan& plan);
MeshSettings mesh_settings(const Cluster& cluster, const RunPlan& plan, HostId self);

// Does what RunLife decides, with this host's shard, applications and part of the result.
class LocalWork final : public RunWork {
 public:
  LocalWork(const HostContext& host, const RunPlan& plan);
  ~LocalWork() override;

  // Connects to the others, builds the shard and saves the scenario. A run that is to stop gains no lead.
  RunRules prepare(const std::function<bool()>& is_to_stop);

  HostId self() const { return self_; }
  Peers& peers() { return peers_; }
  const Peers& peers() const { return peers_; }
  OwnPart& part() { return part_; }
  // Any thread, once it has begun.
  const RunHeader& header() const { return header_; }
  const ShardLayout& layout() const { return *layout_; }
  Shard& shard() { return *shard_; }
  LiveFeed& live() { return part_.live(); }
  RunTime now() const override;

  // run_start.cc
  AgreedStart start_after(Nanos lead) const override;
  void begin(const AgreedStart& start) override;

  // local_work.cc
  RunTime progress() override { return std::max(RunTime{}, shard_->engine().progress()); }
  Totals totals() override { return shard_->with_edge(shard_->engine().totals()); }
  HostFacts facts() override { return part_.writer().facts(); }
  Effort take_effort() override;
  std::vector<EpochDigest> take_digests() override { return shard_->take_digests(part_.writer()); }
  bool keep_records(RunTime end) override;
  void record(const Stop& stop) override;
  void record(const News::Loss& loss) override;
  void lose(HostId peer) override;
  void expect_loss(HostSet hosts) override { sky_->expect_loss(hosts); }
  ChangeTarget& sky() override { return *sky_; }
  std::optional<MoveRequest> better_placement(std::span<const Progress> hosts) override;

  // run_control.cc
  bool awaits_controller() override { return control_ && control_->awaits_answer(); }
  void take_loads(HostId from, const LoadReport& report) override;
  std::optional<LoggedAnswer> next_answer(HostSet up, HostSet lost) override;
  void await_no_answers() override { sky_->answers().open(); }

  // run_end.cc
  void stop_traffic(RunTime time) override { shard_->stop_traffic(time); }
  void stop_applications() override;
  bool applications_have_ended() const override;
  void close_entry() override;
  bool is_entry_closed() const override;
  Nanos longest_hop() override { return sky_->longest_hop(); }
  bool is_empty() override { return shard_->is_empty(); }
  void fence() override;
  bool is_fenced() const override { return shard_->is_fenced(); }
  std::vector<HostStall> record_stalls() override;
  void finish(RunTime end, RunTime first_stop) override;
  bool save_part() override;

 private:
  void build();
  void start_control(const Cores& cores);
  void gain_lead(const std::function<bool()>& is_to_stop);
  void save_scenario();
  void stand_by_to_stop_applications();
  void give_grace(Nanos grace);
  void hurry_long_drain();
  bool record_seconds(RunTime end);
  void record_node_counts(RunTime time, bool is_last);
  void record_waits(RunTime end);
  void record_loads(RunTime end);
  void report_loads(std::span<const LinkLoads> shares);
  void record_usage();

  ThreadFailures failures_;  // It outlasts every thread of the run.
  HostContext host_;
  const RunPlan& plan_;
  const HostId self_;
  UsageMeter meter_;
  CoreAffinity affinity_;

  std::optional<ShardLayout> layout_;
  RunHeader header_;
  Peers peers_;
  OwnPart part_;
  std::optional<Shard> shard_;
  std::optional<LiveSky> sky_;
  std::optional<ControlLoop> control_;
  std::optional<BalanceWatch> balance_;
  std::optional<StealMeter> steal_;
  std::optional<CrowdingMeter> crowding_;
  CoreWaitMeter core_waits_;
  std::deque<NodeTable> node_counts_;
  std::optional<std::promise<Nanos>> grace_;  // What apps_ending_ waits for, until it is given.
  std::future<std::vector<AppOutcome>> apps_ending_;
  std::future<void> entry_closing_;
  RunTime entry_closed_at_ = kNever, finished_at_{};
};

}  // namespace skein

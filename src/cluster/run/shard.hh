#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "base/idle_poller.hh"
#include "cluster/protocol/peer_protocol.hh"
#include "cluster/protocol/protocol.hh"
#include "cluster/run/live_feed.hh"
#include "dataplane/edge/edge.hh"
#include "dataplane/edge/replay_shares.hh"
#include "dataplane/engine/engine.hh"
#include "dataplane/engine/ledger.hh"
#include "record/part_writer.hh"
#include "results/merge/path_sampler.hh"

namespace skein {

// What every host of a run works out for itself, and how this one spends its cores.
struct ShardLayout {
  // Given this host's power, returns every host's.
  using ExchangePowers = std::function<std::vector<HostPower>(HostPower)>;

  ShardLayout(const RunPlan& plan, HostId host, bool has_network, const ExchangePowers& exchange)
      : ShardLayout(plan, load_bundle(decode_bundle(plan.bundle)), host, has_network, exchange) {}
  ShardLayout(const RunPlan& plan, Scenario scenario, HostId host, bool has_network,
              const ExchangePowers& exchange);

  Network network;
  Demand demand;
  Placement placement;
  ThreadPlan threads;
  RunTime end;  // The scenario's duration, or where the run that is replayed was stopped.
};

struct ShardSetup {
  const RunPlan& plan;
  const ShardLayout& layout;
  HostId host{};
  const RunClock& clock;
  PartWriter& recorder;
  Cores app_cores;
  std::filesystem::path apps_folder;
  RequestChange request_change;
  std::function<Tenure()> tenure;
};

// One host's share of a run: the engine and, unless the run is offline, the edge; a replay has an edge of its
// own. Only exec and Engine's own calls are for other threads than the run's.
class Shard {
 public:
  explicit Shard(const ShardSetup& setup);
  ~Shard();

  Engine& engine() { return engine_; }

  void start(int64_t agreed_unix_ns, std::span<Task* const> network);
  // The clock's reading; offline, how far the engine has got.
  RunTime now() const;

  std::unique_ptr<GuestProcess> exec(EndpointId endpoint, const AskExec& request, FileDescriptor in,
                                     FileDescriptor out, FileDescriptor err);
  // These two do what Edge's stop_apps and close_entry describe, and may run beside the run's thread.
  std::vector<AppOutcome> stop_applications(Nanos grace);
  void close_entry();
  std::vector<std::string> doubts() const;
  const Scratch* lend_scratch() const { return edge_ ? edge_->lend_scratch() : nullptr; }
  std::error_code keep_scratch() const { return edge_ ? edge_->keep_scratch() : std::error_code{}; }
  bool has_packets_to_replay() const { return replay_edge_ && !replay_edge_->is_spent(); }
  // Ends synthetic traffic early, and a replay's packets at once.
  void stop_traffic(RunTime time);
  // As Engine::lose. No route through that peer's nodes is shown from now on.
  void lose(HostId peer);
  // Of those hosts' endpoints. The log may take a host down that this one still reaches.
  void end_notices_of(HostSet hosts);
  void fence() { fence_.close(); }
  // Call it often, so that a long wait for an epoch is not taken for a pause.
  bool is_fenced() const { return keeps_time_ ? !fence_.is_open(clock_.now()) : fence_.is_closed(); }
  std::vector<HostStall> take_stalls() {
    is_fenced();
    return fence_.take_stalls();
  }
  // Whether it holds no packet, and will make no synthetic one, and all hosts have applied its hops' epochs.
  bool is_empty();
  // Stops every thread that moves packets. Calling it again does nothing.
  void finish();

  // Adds the edge's totals to the engine's, which may be those of a whole `second`.
  Totals with_edge(Totals engine, RunTime second = kNever) const;

  // One for each whole second that the engine has passed since the last call. Those seconds' routes go to
  // `paths`.
  std::vector<EpochDigest> take_digests(PartWriter& paths);
  // Writes the routes that still wait for word of a peer, unless this host has left the run.
  void finish_paths(PartWriter& paths);
  // These go by the epoch that take_digests has reached.
  void sample_live(LiveFeed& feed);
  uint64_t terminals_served_by(HostId host);

 private:
  void refuse_guests();

  const ShardLayout& layout_;
  const RunClock& clock_;
  PartWriter& part_;
  const bool keeps_time_, is_first_host_;
  std::optional<std::string> crowded_;  // Of the first gateway that found no room on any satellite.
  std::optional<Ledger>
      followed_epochs_;  // Another host has the front. They are recorded as that passes them.
  HostSet without_notices_ = 0;
  std::vector<std::string> environment_;
  mutable Fence fence_;
  Engine engine_;
  std::optional<Edge> edge_;
  std::optional<IdlePoller> idle_poller_;
  std::optional<ReplayShares> replay_edge_;
  bool finished_ = false;

  EpochCursor cursor_;
  RunTime digested_{};         // The start of the first epoch that `digest_` does not cover.
  RunTime end_ = layout_.end;  // Or the time of a stop.
  bool has_last_paths_ = false;
  PathSampler paths_{layout_.network, layout_.placement.host_of_endpoint};
  RunTime present_{};  // The start of the last that it does. A look at the next would settle it too soon.
  EpochDigest digest_;

  std::mutex guests_mutex_;
  bool takes_guests_ = false;
};

}  // namespace skein

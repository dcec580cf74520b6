#pragma once

#include <memory>
#include <vector>

#include "base/task.hh"
#include "dataplane/exchange/engine_setup.hh"
#include "dataplane/frame/peers.hh"
#include "dataplane/packet/ports.hh"
#include "model/placement/effort.hh"
#include "model/timeline/timeline.hh"
#include "model/traffic/birth_gaps.hh"
#include "record/run_records.hh"
#include "record/user_second.hh"
#include "record/waits.hh"

namespace skein {

// One host's share of the constellation: its timeline, its pools and its workers. Except where noted, any
// thread may call it. The order is: construct; make the edge, with its cursors; start; drain; finish.
class Engine {
 public:
  // Returns once the first epochs and packets are ready, so start() takes no time.
  explicit Engine(const EngineSetup& setup);
  ~Engine();

  Timeline& timeline();
  BirthGaps& birth_gaps();
  RealPool& real_pool();

  // For a share of the endpoints. Call before start(). No window runs until its watermark has passed.
  EnginePort& open_edge_port();
  // Requires more than one host. Use it once the workers have started.
  PeerPort& peer_port();

  // With a lead, starts the background, whose threads also run these tasks. Call it before start(), once
  // every cursor is made.
  void run_ahead(std::vector<Task*> network = {});
  // Whether it has got about a lead ahead, or has failed.
  bool is_ahead() const;
  // Workers wait for run time 0. `edge` may be null if there is no real packet. The threads also run
  // `tasks`, until finish().
  void start(EdgePort* edge, std::vector<Task*> tasks = {});
  // Offers no synthetic packet more than 2 ms after `time`, or after where the workers have got. Without
  // this call they stop at the scenario's duration.
  void stop_traffic(RunTime time);
  // From now on this peer is not waited for, and packets for its nodes are host_lost.
  void lose(HostId peer);
  // The agreed log has this host down from `time`, which the timeline is holding back. Its cells move then.
  // Others run its satellites from `back`.
  void take_down(HostId host, RunTime time, RunTime back = kNever);
  // Stops the workers wherever they are. Call before destroying the edge.
  void finish();

  // The run time through which every worker has released everything. With a lead, that is the front's.
  RunTime progress() const;
  // The same, but with a lead it is the background's, or another host's if that has fed the front further.
  RunTime workers_progress() const;
  // Whether every host that is not lost is known to have run the window that has `time`.
  bool have_all_passed(RunTime time) const;
  // Whether synthetic traffic has stopped and no synthetic packet is on this host. The network has drained
  // when that holds everywhere, real_pool() is unused, and each pair's sent and received counts agree and
  // stand still.
  bool is_drained() const;
  // At most a millisecond old, and exact after finish(). Real packets appear only in `releases`, `real_sent`,
  // `real_received` and `in_flight`: the edge counts their fates.
  Totals totals() const;
  // The totals at each whole second that every worker has passed since the last call. One thread only.
  std::vector<Checkpoint> take_checkpoints();
  // Likewise, whom it waited for in each second. After finish() it also gives the unfinished one.
  std::vector<Waits> take_waits();
  // What its users have done since the last call. The last second comes with finish().
  std::vector<UserSecond> take_user_seconds();
  // Its buckets' loads in the oldest period that it has finished and not yet given, in pieces. Empty if there
  // is none.
  std::vector<LinkLoads> take_loads();
  // With record.demands, a tally for each. Call it once, after finish().
  std::vector<DemandTally> take_demands();
  // What it has done up to this moment.
  Effort take_effort();
  // For routers that have seen a packet. A router's latest busy epoch is missing until finish().
  std::vector<NodeTotals> node_totals() const;
  // What has been counted since the last call. A packet that waited for a link in vain counts once.
  std::vector<NodeTotals> take_node_counts();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace skein

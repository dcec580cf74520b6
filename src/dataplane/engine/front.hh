#pragma once

#include <deque>

#include "dataplane/engine/worker.hh"
#include "dataplane/scheduler/scheduler.hh"

namespace skein {

// The second engine of a run with a lead. Its slabs run every router, for the real packets and the
// background that they meet. It has the clock and the edge, and threads of its own, which take no lock that
// the background's do. See src/dataplane/front/README.md.
struct Front {
  struct Thread final : Groundwork {
    Thread(Front& all, unsigned number)
        : front(all),
          scheduler({all.setup.threads, all.setup.clock, all.slabs, all.tasks_done, number}, *this) {}

    RunTime low_watermark(RunTime /*now*/) override {
      return std::min(front.watermarks.low_watermark(), front.feed.written_until());
    }
    bool work_ahead() override { return false; }
    void keep_up(RunTime /*time*/) override {}
    bool is_in_lull(RunTime time) override { return front.lull.holds_at(time); }

    Front& front;
    SchedulerThread scheduler;
  };

  // `host` is the whole host's setup. Of the background's parts, the front uses the timeline and the lead,
  // reads when births stop, and adds its real packets to the counts of the routers.
  Front(const EngineSetup& host, const Worker::Shared& background);

  // The background's totals, with what the front has counted of real packets and of its own failures.
  static Totals add(Totals background, const Totals& front);

  // How many of the background's last threads must now leave their cores to the edge.
  unsigned borrowed_cores() { return TaskCrew{setup.threads, tasks_done}.borrowed_cores(); }

  const EngineSetup setup;
  Feed& feed;
  Pools pools{setup};
  BucketStore buckets{setup.network, setup.threads.slabs()};
  RouterQueueStore managed_queues{setup.network.satellites()};
  Exchange exchange{setup.threads.slabs(), setup.placement.hosts, pools.real};
  RealExits real_exits{setup, pools.real, exchange};
  Ledger ledger{setup.threads.slabs(), setup.recorder};
  Watermarks watermarks{setup.threads.slabs(), 1};
  Lull lull;
  TasksDone tasks_done;
  FeedOutlook outlook{feed, setup.network.scenario().background.lead, tasks_done};
  PairWatch pairs;
  std::deque<Worker> workers;
  std::vector<Task*> slabs;
  std::deque<Thread> scheduler;
};

}  // namespace skein

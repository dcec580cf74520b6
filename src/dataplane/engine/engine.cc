#include "dataplane/engine/engine.hh"

#include <functional>
#include <thread>

#include "base/cgroup.hh"
#include "base/session_priority.hh"
#include "base/thread_failures.hh"
#include "dataplane/engine/birth_drawer.hh"
#include "dataplane/engine/demand_meter.hh"
#include "dataplane/engine/front.hh"
#include "dataplane/engine/plane_mover.hh"
#include "dataplane/engine/wait_meter.hh"
#include "dataplane/engine/worker.hh"
#include "dataplane/engine/worker_slabs.hh"
#include "dataplane/front/feed_port.hh"
#include "dataplane/peers/border.hh"
#include "dataplane/scheduler/scheduler.hh"
#include "model/placement/whole_chooser.hh"

namespace skein {

namespace {

unsigned spare_cores(const EngineSetup& setup) {
  const ThreadPlan& plan = setup.threads;
  const auto others = static_cast<unsigned>(plan.other_cores.size());
  if (!plan.own_cores.empty()) return others;
  const unsigned shared = others > 0 ? others : usable_cores() / setup.placement.hosts;
  return shared - std::min(shared, plan.threads());
}

// With a lead, the workers follow the front and not the clock.
EngineSetup setup_of_workers(EngineSetup setup) {
  if (!setup.network.scenario().background.has_lead()) return setup;
  setup.threads = setup.threads.of_background();
  setup.clock = nullptr;
  return setup;
}

}  // namespace

struct Engine::Parts {
  // One of the scheduler's threads, with what it needs of the engine.
  struct Thread final : Groundwork {
    Thread(Parts& all, unsigned number)
        : parts(all),
          threads_after(all.setup.threads.threads() - 1 - number),
          drawer(all.timeline, all.births, all.ledger),
          scheduler({all.setup.threads, all.setup.clock, all.worker_tasks, all.tasks_done, number}, *this) {}

    RunTime low_watermark(RunTime now) override {
      // A look at the fence is a sign of life, so a wait for a peer is no stall of this host's.
      if (!parts.setup.is_offline()) parts.setup.fence.is_open(now);
      if (!parts.lead) return parts.watermarks.low_watermark();
      if (parts.setup.fence.is_closed()) return RunTime{};
      return std::min(parts.watermarks.low_watermark(), parts.lead->feed.horizon());
    }
    bool work_ahead() override { return drawer.draw() || (parts.lead && parts.lead->plan.work_ahead()); }
    void keep_up(RunTime time) override { drawer.move_to(time); }
    bool is_in_lull(RunTime time) override { return parts.lull.holds_at(time); }
    bool has_lent_core() override { return parts.front && threads_after < parts.front->borrowed_cores(); }

    Parts& parts;
    const unsigned threads_after;
    BirthDrawer drawer;
    SchedulerThread scheduler;
  };

  explicit Parts(const EngineSetup& given)
      : setup(setup_of_workers(given)),
        slabs(setup),
        timeline(setup.network,
                 {.threads = setup.threads.builders,
                  .cores = setup.threads.other_cores,
                  .start_threads = std::max(setup.threads.threads(), usable_cores() / setup.placement.hosts),
                  .spare_cores = spare_cores(given),
                  .keeps_time = !given.is_offline(),
                  .stagger = setup.threads.stagger * index_of(setup.host),
                  .shares_cores = (setup.threads.keeps_time && setup.threads.own_cores.empty()) ||
                                  setup.threads.uses_builders_core,
                  .host_of_satellite = setup.placement.host_of_satellite,
                  .moves = setup.placement.moves,
                  .assign_workers = [this](const Slot& slot) { return slabs.cut(slot); },
                  .choose_whole_flows = chooser_of_whole_flows(setup.network, setup.demand),
                  .route_share = slabs.route_share(),
                  .held_from = setup.held_from}),
        pools(setup),
        births(setup.network, setup.demand, local_share()),
        downlinks(setup.network, Direction::kDown, setup.placement.hosts),
        buckets(setup.network, setup.threads.slabs(),
                setup.network.scenario().background.has_lead() ? given.threads.of_front().slabs() : 0),
        managed_queues(setup.network.satellites()),
        transit(setup.placement.hosts),
        handoffs(transit, setup.host, setup.threads.slabs()),
        exchange(setup.threads.slabs(), setup.placement.hosts, pools.real,
                 {setup.network, setup.placement, setup.threads.slabs(), setup.demand.connections()}),
        real_exits(setup, pools.real, exchange),
        ledger(setup.threads.slabs(), setup.recorder),
        watermarks(setup.threads.slabs(), setup.placement.hosts),
        mover({setup, pools, buckets, managed_queues, downlinks, transit, exchange, real_exits, border}),
        uplink_mover(setup, exchange, watermarks, transit) {
    if (given.threads.hurries) priority.emplace();
    if (setup.placement.hosts > 1)
      border.emplace(setup, timeline, pools.real, exchange, watermarks, real_exits, transit);
    if (!setup.demand.connections().empty())
      users = std::make_unique<UserStore>(setup.network, setup.demand.connections());
    if (setup.network.scenario().background.has_lead()) lead = std::make_unique<Lead>(setup, timeline);
    const Worker::Shared shared{setup,          timeline, pools,        births, downlinks,   buckets,
                                managed_queues, exchange, real_exits,   ledger, watermarks,  transit,
                                handoffs,       mover,    uplink_mover, lull,   users.get(), lead.get()};
    for (unsigned number = 0; number < setup.threads.slabs(); ++number)
      worker_tasks.push_back(workers.emplace_back(std::make_unique<Worker>(shared, number)).get());
    if (setup.network.scenario().record_demands)
      demands.emplace(setup.network, setup.demand, setup.threads.slabs());
    for (unsigned number = 0; demands && number < workers.size(); ++number)
      workers[number]->count_demands_by(demand_meters.emplace_back(*demands, number));
    for (unsigned number = 0; number < setup.threads.threads(); ++number)
      scheduler.emplace_back(*this, number);
    if (lead && setup.has_front()) front = std::make_unique<Front>(given, shared);
    if (lead && border) feed_port.emplace(given, *lead, *border);
    if (front) meter_waits(fronts_meter, *front, &lead->feed);
    if (!front || border) meter_waits(workers_meter, *this, lead ? &lead->feed : nullptr);
  }

  void meter_waits(std::optional<WaitMeter>& meter, const auto& stage, const Feed* feed) {
    meter.emplace(stage.setup, stage.watermarks, timeline, feed);
    for (const auto& thread : stage.scheduler) meter->watch(thread.scheduler);
  }
  // Of the stage that has the real packets.
  WaitMeter& wait_meter() { return front ? *fronts_meter : *workers_meter; }

  void launch_workers(std::vector<Task*> more) {
    workers_tasks = std::move(more);
    if (front) workers_tasks.push_back(&front->pairs);
    if (workers_meter) workers_tasks.push_back(&*workers_meter);
    launch(setup.threads,
           [this](unsigned number) { scheduler[number].scheduler.run(workers_tasks, finishing); });
  }

  // Applies `use` to the stage that has the real packets.
  decltype(auto) with_real(const auto& use) { return front ? use(*front) : use(*this); }

  LocalShare local_share() {
    LocalShare share{setup.placement.hosts, setup.host, setup.threads.slabs()};
    if (share.hosts > 1) share.move_uplinks = std::bind_front(&UplinkMover::prepare, &uplink_mover);
    share.keeper_of = std::bind_front(&Parts::keeper_here, this);
    share.keepers_of_terminals = setup.demand.connections().keepers_of_terminals();
    return share;
  }

  std::optional<unsigned> keeper_here(uint32_t cell, RunTime time, HostSet lost) const {
    return exchange.keeper_of(cell, time, lost) == setup.host ? std::optional{exchange.cells.worker_of(cell)}
                                                              : std::nullopt;
  }

  Totals with_border(Totals totals) const {
    if (border) border->add_counts(totals);
    totals.synthetic_skipped = births.gaps().skipped();
    return totals;
  }

  NodeTotals totals_of(uint32_t router) const {
    NodeTotals totals{NodeId{router}};
    for (const HugeArray<RouterCounts>& counts : buckets.counts) {
      totals.packets += counts[router].packets.get();
      totals.bytes += counts[router].bytes.get();
      totals.queue_full += counts[router].queue_full.get();
      totals.no_link += counts[router].no_link.get();
    }
    return totals;
  }

  void audit_packets() {
    Census census;
    for (unsigned number = 0; number < workers.size(); ++number) {
      workers[number]->add_to(census);
      const Exchange::WorkerQueues& queues = exchange.queues_of(number);
      for (const Inbox<TimedPacket>* inbox : {&queues.from_workers, &queues.for_cells})
        inbox->show_all([&](const TimedPacket& one) { census.add(one.packet); });
    }
    census.reconcile(pools);
    if (!front) return;
    Census in_front;
    for (unsigned number = 0; number < front->workers.size(); ++number) {
      front->workers[number].add_to(in_front);
      front->exchange.queues_of(number).from_workers.show_all(
          [&](const TimedPacket& one) { in_front.add(one.packet); });
    }
    in_front.reconcile(front->pools);
  }

  // Starts each of the plan's threads, on its core.
  void launch(const ThreadPlan& plan, const std::function<void(unsigned)>& job) {
    for (unsigned number = 0; number < plan.threads(); ++number) {
      threads.emplace_back([&plan, job, number] {
        guarded([&] {
          settle_thread(plan, number);
          job(number);
        });
      });
    }
  }

  const EngineSetup setup;
  WorkerSlabs slabs;
  Timeline timeline;
  Pools pools;
  BirthSupply births;
  AccessLinks downlinks;
  BucketStore buckets;
  RouterQueueStore managed_queues;
  Transit transit;
  HandoffDealer handoffs;
  Exchange exchange;
  RealExits real_exits;
  Ledger ledger;
  Watermarks watermarks;
  PlaneMover mover;
  UplinkMover uplink_mover;
  Lull lull;
  std::optional<SessionPriority> priority;
  std::optional<Border> border;
  std::unique_ptr<UserStore> users;
  std::optional<DemandStore> demands;
  std::deque<DemandMeter> demand_meters;
  std::unique_ptr<Lead> lead;
  std::unique_ptr<Front> front;
  std::optional<FeedPort> feed_port;
  std::optional<WaitMeter> workers_meter, fronts_meter;
  std::deque<EdgeIngress> edge_ports;
  std::vector<std::unique_ptr<Worker>> workers;
  std::vector<Task*> worker_tasks;
  TasksDone tasks_done;
  std::deque<Thread> scheduler;
  std::vector<Task*> workers_tasks, fronts_tasks;
  size_t seconds_taken = 0;
  std::vector<NodeTotals> nodes_taken = std::vector<NodeTotals>(setup.network.routers());
  std::atomic<bool> finishing{false};
  std::vector<std::jthread> threads;
};

Engine::Engine(const EngineSetup& setup) : parts_(std::make_unique<Parts>(setup)) {
  parts_->timeline.wait_until_ready();
  parts_->launch(parts_->setup.threads, [this](unsigned number) {
    while (parts_->scheduler[number].drawer.draw()) {
    }
  });
  parts_->threads.clear();
}

Engine::~Engine() {
  guarded([this] { finish(); });
}

Timeline& Engine::timeline() { return parts_->timeline; }
BirthGaps& Engine::birth_gaps() { return parts_->births.gaps(); }
RealPool& Engine::real_pool() {
  return parts_->with_real([](auto& stage) -> RealPool& { return stage.pools.real; });
}

EnginePort& Engine::open_edge_port() {
  return parts_->with_real([this](auto& stage) -> EnginePort& {
    return parts_->edge_ports.emplace_back(stage.setup, parts_->timeline, stage.exchange, stage.watermarks,
                                           stage.real_exits);
  });
}

PeerPort& Engine::peer_port() {
  if (parts_->feed_port) return *parts_->feed_port;
  return parts_->border.value();
}

void Engine::run_ahead(std::vector<Task*> network) {
  if (parts_->lead && parts_->threads.empty()) parts_->launch_workers(std::move(network));
}

// Between hosts, the last few pages wait for the next step.
bool Engine::is_ahead() const {
  const Feed& feed = parts_->lead->feed;
  const Nanos margin = Feed::kPageSpan + (parts_->feed_port ? 2 * parts_->feed_port->step() : Nanos{0});
  return feed.written_until() + parts_->lead->open_for + margin > feed.horizon() ||
         std::ranges::any_of(parts_->worker_tasks, &Task::is_broken);
}

void Engine::start(EdgePort* edge, std::vector<Task*> tasks) {
  Parts& parts = *parts_;
  if (!parts.lead) {
    parts.real_exits.connect(edge);
    return parts.launch_workers(std::move(tasks));
  }
  run_ahead();
  if (!parts.front) return;
  parts.front->real_exits.connect(edge);
  parts.fronts_tasks = std::move(tasks);
  parts.fronts_tasks.push_back(&*parts.fronts_meter);
  parts.launch(parts.front->setup.threads, [&parts](unsigned number) {
    parts.front->scheduler[number].scheduler.run(parts.fronts_tasks, parts.finishing);
  });
}

void Engine::stop_traffic(RunTime time) { parts_->births.stop_at(time); }

void Engine::lose(HostId peer) {
  if (parts_->feed_port) parts_->feed_port->lose(peer);
  parts_->border.value().lose(peer);
}

void Engine::take_down(HostId host, RunTime time, RunTime back) {
  parts_->exchange.take_down(host, time);
  if (Lead* const lead = parts_->lead.get())
    lead->holes.mend(host, back == kNever ? time : back, lead->feed.read_until());
}

void Engine::finish() {
  parts_->finishing = true;
  parts_->threads.clear();
  for (const std::unique_ptr<Worker>& worker : parts_->workers) worker->finish();
  if (parts_->front) std::ranges::for_each(parts_->front->workers, &Worker::finish);
  parts_->wait_meter().finish();
  if (kIsChecked) parts_->audit_packets();
}

RunTime Engine::workers_progress() const {
  return std::max(parts_->ledger.reported(), parts_->feed_port ? parts_->feed_port->fed_until() : RunTime{});
}

RunTime Engine::progress() const {
  if (parts_->lead && !parts_->front) return parts_->lead->feed.read_until();
  return parts_->with_real([](auto& stage) { return stage.ledger.reported(); });
}

bool Engine::have_all_passed(RunTime time) const {
  return time < progress() && (!parts_->border || time < parts_->border->peers_progress());
}

bool Engine::is_drained() const {
  // Births are taken a tranche ahead, so every one is in the totals by the time that traffic stops.
  if (progress() < parts_->births.stop_time()) return false;
  return parts_->with_border(parts_->ledger.totals()).in_flight == 0;
}

Totals Engine::totals() const {
  Totals sum = parts_->with_border(parts_->ledger.totals());
  if (parts_->front) sum = Front::add(sum, parts_->front->ledger.totals());
  // Workers' counts are from slightly different moments, so a few packets may seem freed but never taken.
  sum.in_flight = static_cast<uint64_t>(std::max<int64_t>(static_cast<int64_t>(sum.in_flight), 0)) +
                  parts_->with_real([](auto& stage) { return stage.pools.real.in_use(); });
  return sum;
}

std::vector<Checkpoint> Engine::take_checkpoints() {
  std::vector<Checkpoint> checkpoints;
  if (parts_->front) {
    checkpoints = parts_->front->ledger.take_checkpoints();
    const std::vector<Checkpoint> ahead = parts_->ledger.take_checkpoints(checkpoints.size());
    for (size_t at = 0; at < checkpoints.size(); ++at)
      checkpoints[at].totals = Front::add(ahead.at(at).totals, checkpoints[at].totals);
  } else if (parts_->lead) {
    const auto passed = static_cast<size_t>(progress().time_since_epoch() / std::chrono::seconds{1});
    checkpoints = parts_->ledger.take_checkpoints(passed - parts_->seconds_taken);
    parts_->seconds_taken += checkpoints.size();
  } else {
    checkpoints = parts_->ledger.take_checkpoints();
  }
  for (Checkpoint& checkpoint : checkpoints) checkpoint.totals = parts_->with_border(checkpoint.totals);
  return checkpoints;
}

std::vector<UserSecond> Engine::take_user_seconds() {
  return parts_->users ? parts_->users->take_seconds() : std::vector<UserSecond>{};
}

std::vector<LinkLoads> Engine::take_loads() { return parts_->buckets.loads.take(); }

std::vector<Waits> Engine::take_waits() {
  if (parts_->front && parts_->workers_meter) parts_->workers_meter->take();
  return parts_->wait_meter().take();
}

std::vector<DemandTally> Engine::take_demands() {
  for (DemandMeter& meter : parts_->demand_meters) meter.finish();
  return parts_->demands.value().take();
}

Effort Engine::take_effort() {
  Effort effort =
      (parts_->workers_meter ? parts_->workers_meter : parts_->fronts_meter)->take_effort(totals());
  if (parts_->border) effort.from = parts_->border->take_inflows();
  return effort;
}

std::vector<NodeTotals> Engine::node_totals() const {
  std::vector<NodeTotals> all;
  for (uint32_t router = 0; router < parts_->setup.network.routers(); ++router) {
    const NodeTotals totals = parts_->totals_of(router);
    if (totals.packets + totals.queue_full + totals.no_link > 0) all.push_back(totals);
  }
  return all;
}

std::vector<NodeTotals> Engine::take_node_counts() {
  std::vector<NodeTotals> all;
  for (uint32_t router = 0; router < parts_->setup.network.routers(); ++router) {
    NodeTotals now = parts_->totals_of(router);
    for (const HugeArray<RouterCounts>& counts : parts_->buckets.counts) {
      now.packets -= counts[router].returned_packets.get();
      now.bytes -= counts[router].returned_bytes.get();
    }
    const NodeTotals before = std::exchange(parts_->nodes_taken[router], now);
    for (const auto count : NodeTotals::kCounts) now.*count -= before.*count;
    if ((now.packets | now.bytes | now.queue_full | now.no_link) != 0) all.push_back(now);
  }
  return all;
}

}  // namespace skein

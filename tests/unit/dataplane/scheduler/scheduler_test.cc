#include "dataplane/scheduler/scheduler.hh"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "model/scenario/load.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// One thread of a host with a slab and a task that always has work. The clock moves whenever it is read.
class OneThread final : RunClock, Groundwork {
 public:
  static constexpr RunTime kEnd{2ms};

  explicit OneThread(unsigned workers = 1, unsigned io_threads = 1)
      : plan_{.workers = workers, .io_threads = io_threads, .nap = 0ns} {}

  // Returns when the task had its first turn, or kNever.
  RunTime run(unsigned number) {
    const std::vector<Task*> slabs{&slab_}, tasks{&task_};
    SchedulerThread{{plan_, this, slabs, tasks_done, number}, *this}.run(tasks, finishing_);
    return task_.first_turn;
  }
  void give_task_no_work() { task_.has_work = false; }

  // As if that thread had given it a turn that began then.
  void give_task_to(unsigned thread, RunTime began = {}) {
    task_.try_turn(began, thread);
    task_.first_turn = kNever;
  }
  void give_slab_to(unsigned thread) { slab_.give_to(thread); }
  RunTime slab_due() const { return slab_.due(); }

  TasksDone tasks_done;

 private:
  struct Slab final : Task {
    Slab() : Task(RunTime{kWindow}) {}
    bool is_called(RunTime) const noexcept override { return false; }
    RunTime turn(RunTime) override { return due() + kWindow; }
  };
  struct Chore final : Task {
    bool is_called(RunTime) const noexcept override { return has_work; }
    RunTime turn(RunTime now) override {
      first_turn = std::min(first_turn, now);
      return kNever;
    }
    bool has_work = true;
    RunTime first_turn = kNever;
  };

  RunTime now() const noexcept override {
    finishing_ = now_ >= kEnd;
    return now_ += 1us;
  }
  Nanos error_bound() const noexcept override { return 0ns; }
  RunTime low_watermark(RunTime) override { return kNever; }
  bool work_ahead() override { return false; }
  void keep_up(RunTime) override {}
  bool is_in_lull(RunTime) override { return false; }

  const ThreadPlan plan_;
  mutable RunTime now_{};
  mutable std::atomic<bool> finishing_{false};
  Slab slab_;
  Chore task_;
};

TEST(SchedulerThread, AWorkerServesTasksAtOnceIfNoOtherThreadDoes) {
  EXPECT_EQ(OneThread{}.run(0), RunTime{1us});
}

TEST(SchedulerThread, AWorkerLeavesTasksToTheirOwnThreadUntilThatFallsBehind) {
  OneThread worker;
  worker.tasks_done.at = RunTime{1ms};
  EXPECT_EQ(worker.run(0), RunTime{1ms} + kLeftToOwner + 1us);
}

TEST(SchedulerThread, AThreadForTasksSaysThatItKeepsUpOnlyIfItDoes) {
  OneThread busy, idle;
  idle.give_task_no_work();
  busy.run(1);
  idle.run(1);
  EXPECT_EQ(busy.tasks_done.at.load(), RunTime::min());
  EXPECT_GT(idle.tasks_done.at.load(), OneThread::kEnd - 20us);
}

TEST(SchedulerThread, OneOfTheCrewLeavesAnothersTaskToItForAWhile) {
  OneThread own{1, 2}, anothers{1, 2}, a_workers{1, 2};
  for (OneThread* const thread : {&own, &anothers, &a_workers}) thread->tasks_done.wanted = 2;
  own.give_task_to(2);
  anothers.give_task_to(1);
  a_workers.give_task_to(0);
  EXPECT_EQ(own.run(2), RunTime{1us});
  EXPECT_EQ(a_workers.run(2), RunTime{1us});
  const RunTime taken = anothers.run(2);
  EXPECT_GE(taken, RunTime{kLeftToIdle});
  EXPECT_LT(taken, RunTime{kLeftToOwner});
}

// A receiver is called as soon as a long turn has ended, and every idle thread would then take it.
TEST(SchedulerThread, ALongTurnOfAnothersTaskIsNoWait) {
  OneThread idle{1, 2};
  idle.tasks_done.wanted = 2;
  idle.give_task_to(1, RunTime{-1ms});
  EXPECT_GE(idle.run(2), RunTime{kLeftToIdle});
}

TEST(SchedulerThread, OneThatStandsByTakesOnlyATaskThatWasLeftWaiting) {
  OneThread spare{1, 2};
  spare.give_task_to(1);
  spare.give_slab_to(2);
  EXPECT_EQ(spare.run(2), RunTime{kLeftToOwner});
  EXPECT_EQ(spare.slab_due(), RunTime{kWindow});
}

TEST(SchedulerThread, AWorkerRunsNoWindowsWhileItIsInTheCrew) {
  OneThread lent{4, 0}, kept{4, 0};
  lent.tasks_done.wanted = 1;
  for (OneThread* const thread : {&lent, &kept}) {
    thread->give_slab_to(3);
    thread->give_task_no_work();
    thread->run(3);
  }
  EXPECT_EQ(lent.slab_due(), RunTime{kWindow});
  EXPECT_GT(kept.slab_due(), OneThread::kEnd - kWindow);
}

// The crew's size after its tasks have kept so many threads busy for so long.
class CrewUnderLoad {
 public:
  explicit CrewUnderLoad(const ThreadPlan& plan) : plan_(plan) {}

  unsigned after(Nanos span, double busy_threads, double in_windows = 0) {
    for (const RunTime end = now_ + span; now_ < end;) {
      crew_.add_other_work(std::chrono::duration_cast<Nanos>(in_windows * 1ms), now_);
      crew_.add_work(std::chrono::duration_cast<Nanos>(busy_threads * 1ms), now_ += 1ms);
    }
    unsigned size = 0;
    for (unsigned thread = 0; thread < plan_.threads(); ++thread) size += crew_.has(thread) ? 1 : 0;
    return size;
  }
  unsigned awake() const {
    unsigned count = 0;
    for (unsigned thread = 0; thread < plan_.threads(); ++thread) count += crew_.stands_by(thread) ? 0 : 1;
    return count;
  }
  Nanos nap() const { return crew_.nap(); }
  void run_short_of_lead() { done_.is_short_of_lead = true; }
  const TaskCrew* operator->() const { return &crew_; }

 private:
  const ThreadPlan plan_;
  TasksDone done_;
  TaskCrew crew_{plan_, done_};
  RunTime now_{};
};

TEST(TaskCrew, GrowsAtOnceWithItsWorkAndShrinksSlowly) {
  CrewUnderLoad crew{{.workers = 14, .io_threads = 1, .nap = 0ns}};
  EXPECT_EQ(crew.after(1s, 0.7), 1);
  EXPECT_EQ(crew.after(TaskCrew::kReviewEvery, 2.5), 4);
  EXPECT_EQ(crew.after(TaskCrew::kKeptFor - TaskCrew::kReviewEvery, 0), 4);
  EXPECT_EQ(crew.after(TaskCrew::kReviewEvery, 0), 3);
  EXPECT_EQ(crew.after(10s, 0), 1);
}

TEST(TaskCrew, SpareThreadsSleepUntilTheirWorkComes) {
  CrewUnderLoad polling{{.workers = 1, .io_threads = 6, .nap = 0ns}};
  EXPECT_EQ(polling.after(1s, 0.1), 1);
  EXPECT_EQ(polling.awake(), 2);
  EXPECT_EQ(polling.after(TaskCrew::kReviewEvery, 1), 3);
  EXPECT_EQ(polling.after(TaskCrew::kReviewEvery, 3), 6);
  EXPECT_EQ(polling.after(10s, 0.1), 1);

  CrewUnderLoad napping{{.workers = 1, .io_threads = 6}};
  napping.after(1s, 0.1, 0.1);
  EXPECT_EQ(napping.awake(), 2);
  napping.after(1s, 1, 0.5);
  EXPECT_EQ(napping.awake(), 4);
}

TEST(TaskCrew, AFrontsEdgeBorrowsTheLastWorkersCoresOnlyWhileItNeedsThem) {
  const ThreadPlan host{.workers = 5,
                        .io_threads = 2,
                        .lent_cores = 2,
                        .own_cores = {9, 8, 7, 6, 5, 4, 3},
                        .keeps_time = true,
                        .nap = 0ns};
  EXPECT_EQ(host.of_background().own_cores, (Cores{9, 8, 7, 6, 5}));
  EXPECT_EQ(host.of_front().own_cores, (Cores{4, 3, 5, 6}));

  CrewUnderLoad crew{host.of_front()};
  EXPECT_EQ(crew.after(1s, 0.7), 1);
  EXPECT_EQ(crew->borrowed_cores(), 0);
  EXPECT_EQ(crew.after(TaskCrew::kReviewEvery, 1), 2);
  EXPECT_EQ(crew->borrowed_cores(), 1);
  EXPECT_FALSE(crew->is_off_duty(2));
  EXPECT_TRUE(crew->is_off_duty(3));
  EXPECT_EQ(crew.after(TaskCrew::kReviewEvery, 9), 3);
  EXPECT_EQ(crew->borrowed_cores(), 2);
  crew.after(10s, 0.1);
  EXPECT_EQ(crew->borrowed_cores(), 0);
}

TEST(TaskCrew, ABusyFrontBorrowsCoresForItsWindowsAndFewerOnceTheLeadIsShort) {
  const ThreadPlan host{.workers = 5,
                        .io_threads = 2,
                        .lent_cores = 3,
                        .own_cores = {9, 8, 7, 6, 5, 4, 3},
                        .keeps_time = true,
                        .nap = 0ns};
  CrewUnderLoad crew{host.of_front()};
  crew.after(1s, 0.3, 0.3);
  EXPECT_EQ(crew->borrowed_cores(), 0);
  EXPECT_EQ(crew.after(1s, 0.3, 0.6), 1);
  EXPECT_EQ(crew->borrowed_cores(), 1);
  EXPECT_FALSE(crew->has(2) || crew->stands_by(2));

  crew.run_short_of_lead();
  crew.after(100ms, 0.3, 0.6);
  EXPECT_EQ(crew->borrowed_cores(), 0);
  crew.after(1s, 0.3, 0.9);
  EXPECT_EQ(crew->borrowed_cores(), 1);
  EXPECT_EQ(crew.after(TaskCrew::kReviewEvery, 2, 0.9), 1);
  // However busy the edge is, the windows keep their share.
  EXPECT_EQ(crew.after(1s, 4, 2), 3);
  EXPECT_EQ(crew.awake(), 5);
  EXPECT_EQ(crew->borrowed_cores(), 3);
}

TEST(TaskCrew, AFrontWithNoCoreForTheEdgeTakesNoneUntilItIsNeeded) {
  const ThreadPlan host{.workers = 3,
                        .io_threads = 1,
                        .lent_cores = 1,
                        .own_cores = {4, 3, 2, 1},
                        .keeps_time = true,
                        .nap = 0ns};
  CrewUnderLoad crew{host.of_front()};
  EXPECT_TRUE(crew->is_off_duty(1));
  EXPECT_EQ(crew.after(1s, 0.6), 1);
  EXPECT_EQ(crew->borrowed_cores(), 1);
}

TEST(ThreadPlan, TheBuildersCoreGoesToTheBackgroundsFirstThread) {
  const ThreadPlan host{.workers = 2,
                        .io_threads = 2,
                        .uses_builders_core = true,
                        .own_cores = {4, 3, 2, 1},
                        .keeps_time = true,
                        .other_cores = {0}};
  EXPECT_EQ(host.of_background().own_cores, (Cores{0, 4, 3}));
  EXPECT_EQ(host.of_background().threads(), 3);
  EXPECT_EQ(host.of_front().own_cores, (Cores{2, 1}));
  EXPECT_FALSE(host.of_front().gives_way(0));
}

TEST(TaskCrew, ThreadsThatMayPollDoSoOnlyWhileTasksKeepThemBusy) {
  CrewUnderLoad crew{{.workers = 1, .io_threads = 1, .polls_if_busy = true}};
  EXPECT_EQ(crew.after(1s, 0.4), 0);
  EXPECT_GT(crew.nap(), 0ns);
  EXPECT_EQ(crew.after(TaskCrew::kReviewEvery, 0.6), 1);
  EXPECT_EQ(crew.after(TaskCrew::kKeptFor - TaskCrew::kReviewEvery, 0), 1);
  EXPECT_EQ(crew.nap(), 0ns);
  EXPECT_EQ(crew.after(TaskCrew::kReviewEvery, 0), 0);
  EXPECT_GT(crew.nap(), 0ns);
}

TEST(TaskCrew, LeavesWindowsTheirThreads) {
  EXPECT_EQ(CrewUnderLoad({.workers = 14, .io_threads = 1, .nap = 0ns}).after(1s, 15), 7);
  EXPECT_EQ(CrewUnderLoad({.workers = 7, .nap = 0ns}).after(1s, 0.4), 0);
  EXPECT_EQ(CrewUnderLoad({.workers = 1, .nap = 0ns}).after(1s, 1), 0);
  EXPECT_EQ(CrewUnderLoad({.workers = 14, .io_threads = 1, .nap = kWindow}).after(1s, 5), 0);
}

TEST(TaskCrew, TakesNoWorkerFromThreadsThatWouldBeBusier) {
  const ThreadPlan plan{.workers = 14, .io_threads = 1, .nap = 0ns};
  EXPECT_EQ(CrewUnderLoad{plan}.after(5s, 0.8, 9), 2);
  EXPECT_EQ(CrewUnderLoad{plan}.after(5s, 0.8, 11), 1);
  EXPECT_EQ(CrewUnderLoad{plan}.after(5s, 0.9, 11), 2);
  EXPECT_EQ(CrewUnderLoad{plan}.after(5s, 3.5, 9), 4);
}

TEST(ThreadPlan, AFullHostWithApplicationsKeepsACoreForTasksIfItHasMany) {
  const auto threads_with = [](unsigned cores, const std::string& apps) {
    const Network network{scenario_from_toml(apps + R"(
      shells = [{ altitude = "1200 km", inclination = 53, planes = 20, per_plane = 20 }]
      endpoints = [{ name = "home", lat = 40, lon = 0 }]
      terminals = [{ name = "users", count = 2000, lat_range = [-50, 50] }]
      traffic = [{ from = "users", to = "users", rate = "100 Gbit/s", size = "100 B" }]
    )",
                                             {})};
    const ThreadPlan plan = plan_threads(network, Demand{network}, {.hosts = 1},
                                         {.cores = parse_cores("1-" + std::to_string(cores))});
    return std::pair{plan.workers, plan.io_threads};
  };
  const std::string app = R"(apps = [{ on = "home", command = "true" }])";
  EXPECT_EQ(threads_with(16, app), std::pair(14U, 1U));
  EXPECT_EQ(threads_with(16, ""), std::pair(15U, 0U));
  EXPECT_EQ(threads_with(8, app), std::pair(7U, 0U));
}

TEST(ThreadPlan, KeepsApplicationsOffTheCoresThatBuildALargeSky) {
  const auto kept_with = [](unsigned planes, unsigned workers) {
    const Network network{scenario_from_toml(fmt::format(R"(
      shells = [{{ altitude = "550 km", inclination = 53, planes = {}, per_plane = 150 }}]
      terminals = [{{ name = "users", count = 20000, lat_range = [-50, 50] }}])",
                                                         planes),
                                             {})};
    const ThreadRequest request{.cores = parse_cores("1-16"), .workers = workers};
    return plan_threads(network, Demand{network}, {.hosts = 1}, request).kept_cores.size();
  };
  EXPECT_EQ(kept_with(200, 4), 1);
  EXPECT_EQ(kept_with(200, 15), 0);
  EXPECT_EQ(kept_with(20, 4), 0);
}

Network with_endpoints(unsigned endpoints, const std::vector<std::string>& settings = {}) {
  std::string toml = R"(shells = [{ altitude = "1200 km", inclination = 53, planes = 20, per_plane = 20 }])";
  for (unsigned made = 0; made < endpoints; ++made)
    toml += "\n[[endpoints]]\nlat = 40\nlon = 0\nname = 'home" + std::to_string(made) + "'";
  return Network{scenario_from_toml(toml, {settings})};
}

TEST(ThreadPlan, AFrontThatOtherMachinesFeedLeavesCoresToItsBuilderAndToApplications) {
  const Network network = with_endpoints(40, {"background.lead=2s"});
  const ThreadPlan plan =
      plan_threads(network, Demand{network}, {.hosts = 8},
                   {.workers = 2, .free_cores = 8, .has_network = true, .has_only_front = true});
  EXPECT_EQ(plan.threads(), 5U);
  EXPECT_EQ(plan.of_front().threads(), 3U);

  const ThreadPlan pinned =
      plan_threads(network, Demand{network}, {.hosts = 8},
                   {.cores = parse_cores("1-16"), .workers = 2, .has_network = true, .has_only_front = true});
  EXPECT_FALSE(pinned.kept_cores.empty());
  EXPECT_TRUE(std::ranges::includes(pinned.other_cores, pinned.kept_cores));
  EXPECT_TRUE(pinned.of_front().hurries);
  EXPECT_FALSE(pinned.of_background().hurries);
}

TEST(ThreadPlan, LeavesTheNetworkTwiceWhatItTookUpToAQuarterOfTheCores) {
  const Network network{scenario_from_toml(R"(
    shells = [{ altitude = "1200 km", inclination = 53, planes = 20, per_plane = 20 }]
    terminals = [{ name = "users", count = 2000, lat_range = [-50, 50] }]
    traffic = [{ from = "users", to = "users", rate = "100 Gbit/s", size = "100 B" }])")};
  const auto workers_with = [&](std::optional<double> took) {
    return plan_threads(network, Demand{network}, {.hosts = 2},
                        {.free_cores = 16, .has_network = true, .network_cores = took})
        .workers;
  };
  EXPECT_EQ(workers_with(std::nullopt), 12U);
  EXPECT_EQ(workers_with(0.2), 15U);
  EXPECT_EQ(workers_with(0.7), 14U);
  EXPECT_EQ(workers_with(9), 12U);
}

TEST(ThreadPlan, HostsOnOneMachineForwardOnEveryCoreOnlyOffline) {
  const Network network{scenario_from_toml(R"(
    shells = [{ altitude = "1200 km", inclination = 53, planes = 20, per_plane = 20 }]
    terminals = [{ name = "users", count = 2000, lat_range = [-50, 50] }]
    traffic = [{ from = "users", to = "users", rate = "100 Gbit/s", size = "100 B" }])")};
  const Demand demand{network};
  for (const bool offline : {false, true}) {
    const ThreadRequest request{.hosts_on_machine = 8, .free_cores = 4, .offline = offline};
    EXPECT_EQ(plan_threads(network, demand, {.hosts = 8}, request).workers, offline ? 4U : 3U);
  }
}

TEST(ThreadPlan, ManySlowLinksGetWhatOneFastLinkDoes) {
  const auto plan_for = [](unsigned endpoints, unsigned cores) {
    const Network network = with_endpoints(endpoints);
    const ThreadPlan plan = plan_threads(network, Demand{network}, {.hosts = 1},
                                         {.cores = parse_cores("1-" + std::to_string(cores))});
    return std::tuple{plan.edge_shares, plan.io_threads, plan.steers};
  };
  EXPECT_EQ(plan_for(2, 16), std::tuple(1U, 1U, false));
  EXPECT_EQ(plan_for(4, 16), std::tuple(1U, 3U, false));
  EXPECT_EQ(plan_for(4, 3), std::tuple(1U, 1U, true));
  EXPECT_EQ(plan_for(6, 16), std::tuple(4U, 4U, true));
  EXPECT_EQ(plan_for(15, 16), std::tuple(4U, 4U, true));
  EXPECT_EQ(plan_for(100, 16), std::tuple(8U, 12U, true));
  EXPECT_EQ(plan_for(100, 2), std::tuple(1U, 0U, true));
}

// A thread that is not steered carries 30,000 packets a second, which 250 Mbit/s of downloads make.
TEST(ThreadPlan, SlowLinksAreSteeredOrHaveThreadsEnough) {
  for (const unsigned endpoints : {27, 40, 53, 54, 64}) {
    const Network network =
        with_endpoints(endpoints, {"terminal.up_rate=15 Mbit/s", "terminal.down_rate=15 Mbit/s"});
    for (const unsigned cores : {3, 4, 16}) {
      const ThreadPlan plan = plan_threads(network, Demand{network}, {.hosts = 1},
                                           {.cores = parse_cores("1-" + std::to_string(cores))});
      EXPECT_TRUE(plan.steers || endpoints * 15 <= plan.threads() * 200) << endpoints << " on " << cores;
    }
  }
}

// Steering is not enough: one thread would still do it all.
TEST(ThreadPlan, SixtyFourSlowDownloadsAreSpreadOverIdleCores) {
  const Network network = with_endpoints(64, {"terminal.up_rate=15 Mbit/s", "terminal.down_rate=15 Mbit/s"});
  const ThreadPlan plan =
      plan_threads(network, Demand{network}, {.hosts = 1}, {.cores = parse_cores("1-16")});
  EXPECT_TRUE(plan.steers);
  EXPECT_GE(plan.io_threads, 4);
  EXPECT_GE(plan.edge_shares, 4);
}

TEST(ThreadPlan, EndpointsThatCouldFillAMachineGetHalfOfItUnasked) {
  const auto threads_for = [](unsigned endpoints, unsigned cores) {
    const Network network = with_endpoints(endpoints);
    return plan_threads(network, Demand{network}, {.hosts = 1}, {.free_cores = cores}).threads();
  };
  EXPECT_EQ(threads_for(100, 32), 16);
  EXPECT_EQ(threads_for(30, 32), 9);
  EXPECT_EQ(threads_for(4, 32), 4);
  EXPECT_EQ(threads_for(2, 32), 2);
  EXPECT_EQ(threads_for(8, 4), 2);
}

}  // namespace
}  // namespace skein

#include "dataplane/engine/lull.hh"

#include <gtest/gtest.h>

#include <cmath>

#include "dataplane/engine/sleep_watch.hh"
#include "dataplane/engine/test_cluster.hh"
#include "dataplane/scheduler/scheduler.hh"
#include "dataplane/scheduler/window.hh"
#include "model/scenario/load.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

int rests(Lull& lull, RunTime from, Nanos length) {
  int count = 0;
  for (RunTime now = from + 1ms; now <= from + length; now += 1ms) count += lull.is_time_to_rest(now) ? 1 : 0;
  return count;
}

TEST(Lull, ALongOneHasFewRestsAndEachStartsWithMany) {
  Lull lull;
  for (const RunTime busy : {RunTime{1s}, RunTime{62s}}) {
    lull.put_off(busy);
    EXPECT_FALSE(lull.holds_at(busy + 9ms));
    EXPECT_EQ(rests(lull, busy, 100ms), 10);
    EXPECT_LT(rests(lull, busy + 100ms, 60s), 200);
  }
}

// One thread of an offline host with two slabs. Each turn of its task stands for frames to and from a peer.
class IdleHost final : Groundwork {
 public:
  static constexpr Nanos kLookahead = 2ms, kLength = 200ms;

  explicit IdleHost(bool has_peer) : has_peer_(has_peer) {}

  void run(unsigned number) {
    const std::vector<Task*> slabs{&first, &second}, tasks{&frames};
    const ThreadPlan plan{.workers = 2, .nap = kWindow};
    TasksDone tasks_done;
    looks_left_ = number == 0 ? 100'000 : 3;
    SchedulerThread{{plan, nullptr, slabs, tasks_done, number}, *this}.run(tasks, finishing_);
  }

  struct Slab final : Task {
    Slab() : Task(RunTime{kWindow}) {}
    bool is_called(RunTime) const noexcept override { return false; }
    RunTime turn(RunTime) override { return due() + kWindow; }
  } first, second;
  struct Frames final : Task {
    bool is_called(RunTime now) const noexcept override { return is_eager || now > last_turn(); }
    RunTime turn(RunTime now) override {
      ++turns;
      watermark = now - kWindow + kLookahead;
      return kNever;
    }
    bool is_eager = false;
    int turns = 0;
    RunTime watermark{};
  } frames;

 private:
  RunTime low_watermark(RunTime) override {
    return std::min(std::min(first.due(), second.due()) + kLookahead, has_peer_ ? frames.watermark : kNever);
  }
  bool work_ahead() override { return false; }
  void keep_up(RunTime time) override { finishing_ = time >= RunTime{kLength} || --looks_left_ == 0; }
  bool is_in_lull(RunTime) override { return !frames.is_eager; }

  bool has_peer_;
  int looks_left_ = 0;
  std::atomic<bool> finishing_{false};
};

TEST(Lull, TheFirstThreadRunsEverySlabAndSendsFramesOnlyWhenItMustWait) {
  IdleHost host{true};
  host.run(0);
  EXPECT_GE(host.second.due(), RunTime{IdleHost::kLength - IdleHost::kLookahead});
  EXPECT_LE(host.frames.turns, IdleHost::kLength / IdleHost::kLookahead + 1);
}

TEST(Lull, TasksHaveTurnsEvenIfNothingMakesTheHostWait) {
  IdleHost host{false};
  host.run(0);
  EXPECT_GE(host.frames.turns, IdleHost::kLength / 10ms - 1);
}

// The other thread may be in a lull already, since its slab's time is not this one's.
TEST(Lull, ATaskThatAlwaysHasWorkKeepsNoThreadFromASlabThatItHasTaken) {
  IdleHost host{false};
  host.frames.is_eager = true;
  host.run(0);
  EXPECT_GE(host.second.due(), RunTime{IdleHost::kLength - IdleHost::kLookahead});
}

TEST(Lull, TheOtherThreadsSleep) {
  IdleHost host{false};
  host.run(1);
  EXPECT_EQ(host.second.due(), RunTime{kWindow});
  EXPECT_EQ(host.frames.turns, 0);
}

// Holds two hosts' frames until both wait for them. So neither runs for over two lookaheads without a wait.
class Swap {
 public:
  // Returns whether the host had a frame.
  bool collect(TestCluster& cluster, unsigned host) {
    const std::lock_guard lock{mutex_};
    PeerPort& port = cluster.engines[host].peer_port();
    waits_[host] = port.is_held_up();
    std::string frame;
    port.collect(static_cast<HostId>(1 - host), frame);
    if (!frame.empty()) frames_[host].push_back(frame);
    if (waits_[0] && waits_[1]) deliver(cluster);
    return !frame.empty();
  }

 private:
  void deliver(TestCluster& cluster) {
    for (const unsigned from : {0, 1}) {
      for (const std::string& frame : std::exchange(frames_[from], {}))
        EXPECT_TRUE(cluster.engines[1 - from].peer_port().receive(static_cast<HostId>(from), frame));
    }
    cluster.listen();
    waits_ = {};
  }

  std::mutex mutex_;
  std::array<bool, 2> waits_{};
  std::array<std::vector<std::string>, 2> frames_;
};

// As in a run, a host's frames go only when its scheduler gives a task a turn.
class Courier final : public Task {
 public:
  static constexpr RunTime kFrom{1s}, kUntil{11s};

  Courier(TestCluster& cluster, Swap& swap, unsigned host) : cluster_(cluster), swap_(swap), host_(host) {}

  // From kFrom to kUntil. An eager frame is one that a thread chose to send, though it had not come to rest.
  std::atomic<int> frames{0}, eager_frames{0};
  SleepWatch first_thread;  // From kFrom on.

 private:
  static inline thread_local bool has_asked_ = false;

  bool is_called(RunTime now) const noexcept override { return has_asked_ = now > last_turn(); }
  RunTime turn(RunTime) override {
    const bool is_eager = std::exchange(has_asked_, false);
    const RunTime progress = cluster_.engines[host_].progress();
    if (owner() == 0 && progress >= kFrom) first_thread.watch_this_thread();
    if (swap_.collect(cluster_, host_) && progress >= kFrom && progress < kUntil) {
      ++frames;
      eager_frames += is_eager ? 1 : 0;
    }
    return kNever;
  }

  TestCluster& cluster_;
  Swap& swap_;
  unsigned host_;
};

// Its links take about 3 ms. Only a thread that has run for 10 ms without a wait may send an eager frame.
TEST(Lull, RealEnginesDrainSlowQueuesWithFewRestsAndFrames) {
  const Network network{scenario_from_toml(R"(
    duration = "100 ms"
    shells = [{name = "s", altitude = "550 km", inclination = 53, planes = 48, per_plane = 48, phasing = 1}]
    time = {dilation = 0}
    terminal = {min_elevation = 5, up_rate = "10 kbit/s", queue = "30 s"}
    terminals = [{name = "west", count = 1, lat = 40, lon = -70}, {name = "east", count = 1, lat = 50, lon = 0}]
    traffic = [{from = "east", to = "west", rate = "10 Mbit/s", size = "1000 B"}]
  )")};
  Swap swap;
  std::deque<Courier> couriers;
  TestCluster cluster{network, 2, 2};
  for (const unsigned host : {0, 1}) couriers.emplace_back(cluster, swap, host);
  for (const unsigned host : {0, 1}) cluster.engines[host].start(nullptr, {&couriers[host]});
  while (!cluster.engines[0].have_all_passed(Courier::kUntil)) std::this_thread::sleep_for(1ms);
  EXPECT_GT(cluster.finish().synthetic.delivered, 10U);

  for (const unsigned host : {0, 1}) {
    // Rests are 1/32 of the lull apart, which is 22 for each doubling of it. The host may have raced far on.
    const double doublings = std::log2(to_seconds(cluster.engines[host].progress() - RunTime{100ms}) / 0.9);
    EXPECT_GT(couriers[host].first_thread.long_sleeps, 0);
    EXPECT_LT(couriers[host].first_thread.long_sleeps, 30 * doublings);
    EXPECT_GT(couriers[host].frames, 1000);
    EXPECT_LT(couriers[host].eager_frames, 100);
  }
}

}  // namespace
}  // namespace skein

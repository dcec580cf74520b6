#include "cluster/run/run_life.hh"

#include <gmock/gmock.h>

#include "cluster/protocol/protocol.hh"

// What the simulator's world of runs does not reach.
namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

constexpr HostId kPeer{1};

// Host 0 of 2, with a peer that is ready.
class FirstHost : public testing::Test, public RunWork, public RunTransport, public ChangeTarget {
 protected:
  FirstHost() { hear(Progress{.state = RunState::kReady, .facts = {.host = kPeer}}); }

  void hear(PeerMessage message) { life_.hear({.messages = {{kPeer, std::move(message)}}}); }
  void hear_of_peer(RunState state, Stillness still = {}) {
    hear(Progress{.state = state, .facts = {.host = kPeer}, .still = still});
  }
  // The run's 60 s pass, and both hosts' applications end.
  void start_to_drain() {
    step();
    hear_of_peer(RunState::kListening);
    ASSERT_EQ(step(60s), RunState::kDraining);
    step();
  }
  // The peer has been still since the end of the run. Two steps, since a host judges by its last report.
  RunState drain_for(Nanos span) {
    hear_of_peer(RunState::kIdle, {RunTime{60s}, now() + span});
    step(span);
    return step(100ms);
  }
  RunState step(Nanos later = 10ms) {
    life_.step(time_ += later);
    return life_.state();
  }

  AgreedStart start_after(Nanos /*lead*/) const override { return {}; }
  void begin(const AgreedStart& /*start*/) override {}
  RunTime now() const override { return RunTime{time_}; }
  RunTime progress() override { return std::min(now(), stuck_at_); }
  RunTime peers_progress() const override { return peers_stuck_at_; }
  Totals totals() override { return {}; }
  HostFacts facts() override { return {}; }
  std::vector<EpochDigest> take_digests() override { return std::exchange(digests_, {}); }
  bool keep_records(RunTime /*end*/) override {
    return is_broken_ ? throw std::runtime_error("broken") : false;
  }
  void record(const Stop& stop) override { stops_.push_back(stop); }
  void record(const News::Loss& /*loss*/) override {}
  void lose(HostId /*peer*/) override {}
  ChangeTarget& sky() override { return *this; }
  std::optional<MoveRequest> better_placement(std::span<const Progress> /*hosts*/) override { return {}; }
  bool awaits_controller() override { return awaits_controller_; }
  void steer(const LoggedAnswer& /*answer*/, uint64_t /*epoch*/) override {}
  void move(const std::vector<HostId>& /*placement*/, uint64_t /*epoch*/) override {}
  void stop_traffic(RunTime /*time*/) override {}
  void stop_applications() override {}
  bool applications_have_ended() const override { return !has_applications_; }
  void close_entry() override { is_entry_closed_ = true; }
  bool is_entry_closed() const override { return is_entry_closed_ && !has_packets_to_replay_; }
  Nanos longest_hop() override { return longest_hop_; }
  bool is_empty() override { return false; }
  void fence() override {}
  bool is_fenced() const override { return false; }
  std::vector<HostStall> record_stalls() override { return std::exchange(stalls_, {}); }
  void finish(RunTime /*end*/, RunTime first_stop) override {
    was_paused_ = pauses_as_it_finishes_;
    first_stop_ = first_stop;
  }
  bool save_part() override { return is_saved_ = true; }

  uint64_t hold(uint64_t not_before) override { return not_before; }
  bool is_in_run(uint64_t /*epoch*/) const override { return true; }
  bool is_before_grace_ends(uint64_t /*epoch*/) const override { return true; }
  SeenQueues seen_queues() const override { return {}; }
  RunTime append(const ChangeRequest& /*request*/, uint64_t /*epoch*/, SeenQueues /*queues*/) override {
    return {};
  }
  uint32_t spare_time() const override { return 1; }
  uint64_t end_of_arrears() const override { return 0; }
  uint64_t hold_births() override { return 0; }
  void skip_births(uint64_t /*first*/, uint64_t /*until*/, uint64_t /*epoch*/) override {}
  uint64_t first_return() const override { return 0; }
  void append_loss(HostId host, uint64_t /*epoch*/, uint64_t /*back*/,
                   std::span<const double> /*spare*/) override {
    down_ |= only(host);
  }
  void note_outvoted(HostSet /*hosts*/) override {}
  uint64_t release() override { return 0; }
  bool is_synced(uint64_t /*ticket*/) const override { return true; }
  bool can_store() const override { return true; }

  void broadcast(const PeerMessage& /*message*/) override {}
  void cut(HostId /*peer*/, std::string_view why) override { cut_for_ = why; }
  HostSet out_of_reach() const override { return out_of_reach_; }
  HostSet reset_peers() const override { return reset_; }
  bool was_paused() const override { return was_paused_; }
  void leave(Nanos /*patience*/) override {}

  Nanos time_{};
  RunTime stuck_at_ = kNever, peers_stuck_at_ = kNever, first_stop_{};
  bool pauses_as_it_finishes_ = false, was_paused_ = false;
  bool is_broken_ = false, is_saved_ = false, awaits_controller_ = false;
  bool has_applications_ = false, is_entry_closed_ = false, has_packets_to_replay_ = false;
  Nanos longest_hop_{};
  HostSet down_ = 0;
  std::vector<EpochDigest> digests_;
  std::vector<Stop> stops_;
  std::vector<HostStall> stalls_;
  HostSet out_of_reach_ = 0, reset_ = 0;
  std::string cut_for_;
  RunLife life_{{.hosts = {"h0", "h1"}, .duration = 60s}, *this, *this};
};

TEST_F(FirstHost, APauseWhileItFinishesIsRecorded) {
  pauses_as_it_finishes_ = true;
  start_to_drain();
  ASSERT_EQ(drain_for(30s), RunState::kDrained);
  hear_of_peer(RunState::kDrained);
  EXPECT_EQ(step(), RunState::kEnded);
  EXPECT_THAT(stops_, ElementsAre(Field(&Stop::is_after_work, true)));
}

TEST_F(FirstHost, ExitsAreExcusedFromAnEarlierStopThatItHearsAfterItsOwn) {
  step();
  life_.ask_to_stop();
  ASSERT_EQ(step(2s), RunState::kListening);
  hear(Stop{Stop::Reason::kAsked, RunTime{1s}});
  step();
  life_.abandon();
  step();
  EXPECT_EQ(first_stop_, RunTime{1s});
}

TEST_F(FirstHost, EpochsThatDifferStopTheRunOnce) {
  ASSERT_EQ(step(), RunState::kRunning);
  for (uint32_t second = 1; second <= 3; ++second) {
    digests_ = {{second, 7}};
    hear(EpochDigest{second, second == 1 ? 7U : 8U});
    EXPECT_EQ(step() == RunState::kRunning, second == 1);
  }
  EXPECT_THAT(stops_, ElementsAre(Field(&Stop::message, HasSubstr("different epochs in second 2"))));
}

TEST_F(FirstHost, APeerThatIsAheadIsComparedOnceThisHostGetsThere) {
  step();
  hear(EpochDigest{1, 8});
  EXPECT_EQ(step(), RunState::kRunning);
  digests_ = {{1, 7}};
  EXPECT_EQ(step(), RunState::kListening);
}

TEST_F(FirstHost, EpochsThatALostPeerRanOnThroughAreNotCompared) {
  step();
  hear(EpochDigest{1, 8});
  step();
  life_.hear({.losses = {{kPeer, "silent"}}});
  digests_ = {{1, 7}};
  EXPECT_EQ(step(), RunState::kRunning);
  EXPECT_THAT(stops_, testing::IsEmpty());
}

TEST_F(FirstHost, FallingFiveSecondsBehindStopsTheRunWhereItHadGot) {
  step();
  stuck_at_ = RunTime{1s};
  EXPECT_EQ(step(5900ms), RunState::kRunning);
  EXPECT_EQ(step(200ms), RunState::kListening);
  EXPECT_THAT(stops_, ElementsAre(Field(&Stop::time, stuck_at_)));
}

TEST_F(FirstHost, ARunThatWasAskedToStopStillFallsOnlyFiveSecondsBehind) {
  step();
  stuck_at_ = RunTime{1s};
  life_.ask_to_stop();
  step(3s);
  step(2900ms);
  EXPECT_THAT(stops_, ElementsAre(Field(&Stop::reason, Stop::Reason::kAsked)));
  step(200ms);
  step(10s);
  ASSERT_EQ(stops_.size(), 2U);
  EXPECT_EQ(std::pair(stops_[1].reason, stops_[1].time), std::pair(Stop::Reason::kBehind, stuck_at_));
}

TEST_F(FirstHost, AStallIsExcusedOnlyUntilItHasBeenMadeUp) {
  step(1s);
  stuck_at_ = RunTime{1s};
  stalls_ = {{RunTime{1s}, 20s}};
  EXPECT_EQ(step(20s), RunState::kRunning);
  stuck_at_ = RunTime{12s};
  EXPECT_EQ(step(1s), RunState::kRunning);  // 10 s behind.
  EXPECT_EQ(step(4900ms), RunState::kRunning);
  EXPECT_EQ(step(200ms), RunState::kListening);
  EXPECT_THAT(stops_, ElementsAre(Field(&Stop::reason, Stop::Reason::kBehind)));
}

TEST_F(FirstHost, WaitingForASilentPeerIsNotFallingBehind) {
  step(1s);
  stuck_at_ = peers_stuck_at_ = RunTime{1s};
  step(1s);
  out_of_reach_ = only(kPeer);
  for (int second = 0; second < 30; ++second) ASSERT_EQ(step(1s), RunState::kRunning);
  out_of_reach_ = 0;
  EXPECT_EQ(step(4900ms), RunState::kRunning);
  EXPECT_EQ(step(200ms), RunState::kListening);
}

TEST_F(FirstHost, APeersWaitForASilentHostIsExcusedWhileItTellsOfIt) {
  step(1s);
  stuck_at_ = peers_stuck_at_ = RunTime{1s};
  step(1s);
  for (int tenth = 0; tenth < 300; ++tenth) {
    hear(Progress{.state = RunState::kRunning, .facts = {.host = kPeer}, .waits = true});
    ASSERT_EQ(step(100ms), RunState::kRunning);
  }
  EXPECT_EQ(step(4900ms), RunState::kRunning);
  EXPECT_EQ(step(200ms), RunState::kListening);
}

TEST_F(FirstHost, AStallJustAfterItHasReadTheClockIsExcused) {
  step();
  stuck_at_ = RunTime{1s};
  stalls_ = {{RunTime{1s}, 20s}};
  step(990ms);
  EXPECT_EQ(step(20s), RunState::kRunning);
}

TEST_F(FirstHost, BriefSilencesExcuseNoLagThatCameBeforeThem) {
  step(1s);
  peers_stuck_at_ = RunTime{1s};
  for (int tenth = 1; step(100ms) == RunState::kRunning; ++tenth)
    out_of_reach_ = tenth % 40 == 0 ? only(kPeer) : 0;
  // One silence of 1.1 s.
  EXPECT_EQ(now() - peers_stuck_at_, 6200ms);
}

TEST_F(FirstHost, PeersPacketsThatTrailByFiveSecondsStopTheRunThoughItKeepsTime) {
  step();
  peers_stuck_at_ = RunTime{1s};
  EXPECT_EQ(step(5900ms), RunState::kRunning);
  EXPECT_EQ(step(200ms), RunState::kListening);
  EXPECT_THAT(stops_, ElementsAre(Field(&Stop::reason, Stop::Reason::kBehind)));
}

TEST_F(FirstHost, ItsEndpointsStayOpenThroughThePeersGrace) {
  step();
  hear_of_peer(RunState::kStopping);
  step(60s);
  EXPECT_EQ(step(5min), RunState::kListening);
  EXPECT_FALSE(is_entry_closed_);
  hear_of_peer(RunState::kListening);
  EXPECT_EQ(step(), RunState::kDraining);
  EXPECT_TRUE(is_entry_closed_);
}

TEST_F(FirstHost, ALostPeersGraceIsNotWaitedFor) {
  step();
  EXPECT_EQ(step(60s), RunState::kListening);
  life_.hear({.losses = {{kPeer, "silent"}}});
  EXPECT_EQ(step(), RunState::kDraining);
}

TEST_F(FirstHost, ALossInTheGraceIsRoutedRoundButARequestIsRefused) {
  has_applications_ = true;
  step();
  EXPECT_EQ(step(60s), RunState::kStopping);
  ChangeOutcome outcome;
  life_.hear({.losses = {{kPeer, "silent"}},
              .requests = {{{}, [&](const ChangeOutcome& answer) { outcome = answer; }}}});
  step();
  EXPECT_EQ(down_, only(kPeer));
  EXPECT_EQ(outcome.problem, "the run is ending");
}

TEST_F(FirstHost, TheDrainWaitsForASlowEngine) {
  start_to_drain();
  stuck_at_ = RunTime{61s};
  EXPECT_EQ(drain_for(1h), RunState::kDraining);
  stuck_at_ = kNever;
  EXPECT_EQ(drain_for(1s), RunState::kDrained);
}

TEST_F(FirstHost, TheDrainWaitsForAPeerThatIsBehindOrHasReleasedAPacket) {
  start_to_drain();
  hear_of_peer(RunState::kDraining, {RunTime{60s}, RunTime{70s}});
  step(1min);
  EXPECT_EQ(step(100ms), RunState::kDraining);
  hear_of_peer(RunState::kDraining, {now() - 10s, now()});
  EXPECT_EQ(step(), RunState::kDraining);
}

TEST_F(FirstHost, TheDrainWaitsForAHopThatAChangeHasLengthened) {
  start_to_drain();
  longest_hop_ = 60s;
  EXPECT_EQ(drain_for(79s), RunState::kDraining);
  EXPECT_EQ(drain_for(2s), RunState::kDrained);
}

TEST_F(FirstHost, TheDrainWaitsForAReplaysLastPacket) {
  has_packets_to_replay_ = true;
  start_to_drain();
  EXPECT_EQ(drain_for(5min), RunState::kDraining);
}

TEST_F(FirstHost, AnEngineThatStandsStillForGoodIsAFailure) {
  start_to_drain();
  stuck_at_ = RunTime{61s};
  while (step(1s) == RunState::kDraining) ASSERT_LT(time_, 12min);
  EXPECT_THAT(stops_, ElementsAre(Field(&Stop::message, HasSubstr("its engine stood still"))));
}

TEST_F(FirstHost, NeitherALeakNorAPeerThatNeverFinishesHoldsItForEver) {
  start_to_drain();
  EXPECT_EQ(drain_for(20s), RunState::kDrained);
  step(9min);
  EXPECT_EQ(cut_for_, "");
  step(2min);
  EXPECT_EQ(cut_for_, "it never finished");
  life_.hear({.losses = {{kPeer, cut_for_}}});
  EXPECT_EQ(step(), RunState::kEnded);
}

TEST_F(FirstHost, AFailureIsRecordedAndSavedAsItLeaves) {
  step();
  is_broken_ = true;
  EXPECT_EQ(step(), RunState::kLeft);
  EXPECT_THAT(stops_, ElementsAre(Field(&Stop::reason, Stop::Reason::kFailed)));
  EXPECT_EQ(cut_for_, "broken");
  EXPECT_TRUE(is_saved_);
}

TEST_F(FirstHost, ALossBeforeTheStartIsThePeersFailure) {
  life_.hear({.losses = {{kPeer, "closed"}}});
  EXPECT_THROW(step(), KnockOn);
}

class ThreeHosts : public FirstHost {
 protected:
  static constexpr HostId kWitness{2};

  void SetUp() override {
    hear_from(kPeer, RunState::kReady);
    hear_from(kWitness, RunState::kReady);
  }
  void hear_from(HostId host, RunState state, HostSet lost = 0) {
    of_three_.hear({.messages = {{host, Progress{.state = state, .lost = lost, .facts = {.host = host}}}}});
    of_three_.step(time_ += 100ms);
  }

  RunLife of_three_{{.hosts = {"h0", "h1", "h2"}, .duration = 60s}, *this, *this};
};

TEST_F(ThreeHosts, AResetIsADeathOnceAnotherHostHasLostThatPeer) {
  reset_ = only(kPeer);
  hear_from(kWitness, RunState::kRunning);
  EXPECT_EQ(cut_for_, "");
  hear_from(kWitness, RunState::kRunning, only(kPeer));
  EXPECT_EQ(cut_for_, "the connection was reset");
}

TEST_F(ThreeHosts, ALinkThatBrokeLongBeforeSaysNothingOfAReset) {
  for (int tenth = 0; tenth < 20; ++tenth) hear_from(kWitness, RunState::kRunning, only(kPeer));
  reset_ = only(kPeer);
  hear_from(kWitness, RunState::kRunning, only(kPeer));
  EXPECT_EQ(cut_for_, "");
}

class SlowController : public FirstHost {
 protected:
  void SetUp() override {
    awaits_controller_ = true;
    ASSERT_EQ(step(1min), RunState::kReady);
  }
};

TEST_F(SlowController, TheRunStartsWithItsAnswer) {
  awaits_controller_ = false;
  EXPECT_EQ(step(), RunState::kRunning);
}

TEST_F(SlowController, ItIsAwaitedForTenSeconds) {
  EXPECT_EQ(step(9s), RunState::kReady);
  EXPECT_EQ(step(1s), RunState::kRunning);
}

TEST_F(SlowController, AStopEndsTheWait) {
  life_.ask_to_stop();
  EXPECT_EQ(step(), RunState::kRunning);
}

TEST_F(SlowController, ALossEndsTheWait) {
  life_.hear({.losses = {{kPeer, "closed"}}});
  EXPECT_THROW(step(), KnockOn);
}

}  // namespace
}  // namespace skein

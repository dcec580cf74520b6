#include "cluster/mesh/detours.hh"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/random.hh"
#include "cluster/transport/errors.hh"
#include "support/mutated.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using Pair = std::pair<unsigned, unsigned>;

// Hosts on a make-believe network, whose connections lose nothing, take one step, and can be stalled
// or slowed.
class Lab {
 public:
  static constexpr Nanos kStep = 1ms;

  explicit Lab(unsigned hosts, bool has_detours = true) {
    for (unsigned self = 0; self < hosts; ++self) {
      const auto send = [this, self](HostId to, std::string_view frame) {
        wires_[{self, index_of(to)}].emplace_back(frame);
        bytes += frame.size();
      };
      const auto take = [this, self](HostId from, std::string_view message) {
        if (!refusing) taken[{index_of(from), self}].emplace_back(message);
        return !refusing;
      };
      hosts_.emplace_back(static_cast<HostId>(self), hosts, send, take);
      if (has_detours) hosts_.back().enable(kStep);
    }
  }

  Detours& host(unsigned number) { return hosts_[number]; }

  void post(Pair pair, size_t size = 0) {
    posted[pair].push_back(std::to_string(posted[pair].size()) + std::string(size, '.'));
    hosts_[pair.first].post(static_cast<HostId>(pair.second), posted[pair].back(), now_);
  }

  void step(unsigned count = 1) {
    for (; count > 0; --count) {
      now_ += kStep;
      for (auto& [pair, frames] : std::exchange(wires_, {})) {
        const size_t passing = stalled.contains(pair) ? 0 : slowed.contains(pair) ? 1 : frames.size();
        if (passing < frames.size()) {
          const auto held = frames.begin() + static_cast<ptrdiff_t>(passing);
          wires_[pair].insert(wires_[pair].begin(), held, frames.end());
          frames.resize(passing);
        }
        for (const std::string& frame : frames)
          hosts_[pair.second].receive(static_cast<HostId>(pair.first), frame, now_);
      }
      for (Detours& each : hosts_) each.tick(now_);
    }
  }

  // A message each step. Returns the most that were ever on their way.
  size_t stream(Pair pair, unsigned steps, size_t size = 0) {
    size_t most = 0;
    for (; steps > 0; --steps) {
      post(pair, size);
      step();
      most = std::max(most, posted[pair].size() - taken[pair].size());
    }
    return most;
  }

  std::map<Pair, std::vector<std::string>> posted, taken;
  std::set<Pair> stalled;
  std::set<Pair> slowed;  // To a frame a step.
  bool refusing = false;
  size_t bytes = 0;

 private:
  Nanos now_{1s};
  std::deque<Detours> hosts_;
  std::map<Pair, std::vector<std::string>> wires_;
};

TEST(Detours, CopyNothingWhileTheDirectWayWorks) {
  Lab lab{3};
  EXPECT_EQ(lab.stream({0, 1}, 100, 10'000), 0);
  EXPECT_LT(lab.bytes, 101 * 10'000);
}

TEST(Detours, CarryMessagesRoundAStalledPairAndEndWithTheStall) {
  Lab lab{3};
  lab.stream({0, 1}, 20);
  lab.stalled = {{0, 1}, {1, 0}};
  EXPECT_LE(lab.stream({0, 1}, 300), 6);
  EXPECT_TRUE(lab.host(0).has_way_round(HostId{1}));
  lab.stalled.clear();
  lab.stream({0, 1}, 5);
  EXPECT_FALSE(lab.host(0).has_way_round(HostId{1}));
  EXPECT_EQ(lab.taken, lab.posted);
}

TEST(Detours, FindTheOneRelayThatCanGetThroughWheneverThatChanges) {
  Lab lab{8};
  lab.stream({0, 1}, 20);
  for (const unsigned open : {7, 6, 5}) {
    for (unsigned other = 0; other < 8; ++other) lab.stalled.insert({other, 1});
    lab.stalled.erase({open, 1});
    EXPECT_LE(lab.stream({0, 1}, 300), 50);
  }
}

TEST(Detours, TellOfABackedUpPeerUntilItHasTakenItsMessages) {
  for (const bool has_detours : {false, true}) {
    Lab lab{2, has_detours};
    for (int count = 0; count < 200; ++count) {
      lab.stream({0, 1}, 1);
      ASSERT_FALSE(lab.host(0).is_backed_up(HostId{1}));
    }
    lab.stalled = {{0, 1}};
    lab.stream({0, 1}, 64);
    EXPECT_TRUE(lab.host(0).is_backed_up(HostId{1}));
    lab.stalled.clear();
    lab.step(6);
    EXPECT_FALSE(lab.host(0).is_backed_up(HostId{1}));
  }
}

TEST(Detours, DoNotCountWhatARelayHasBroughtAsBackedUp) {
  Lab lab{3};
  lab.stalled = {{0, 1}, {1, 0}};
  lab.stream({0, 1}, 300);
  EXPECT_FALSE(lab.host(0).is_backed_up(HostId{1}));
}

TEST(Detours, AvoidARelayThatHasGone) {
  Lab lab{4};
  lab.stalled = {{0, 1}};
  lab.stream({0, 1}, 20);
  lab.host(0).close(HostId{2});
  lab.stalled.insert({0, 2});
  EXPECT_LE(lab.stream({0, 1}, 100), 6);
}

TEST(Detours, CopyLittleForAPeerThatHasStopped) {
  Lab lab{8};
  for (unsigned other = 0; other < 8; ++other) lab.stalled.insert({other, 1});
  lab.stream({0, 1}, 1000, 10'000);
  // Once directly, and each copy crosses two connections.
  EXPECT_LT(lab.bytes, (1 + 2 * 5) * 1000 * 10'000);
  lab.stalled.clear();
  lab.step(3);
  EXPECT_EQ(lab.taken, lab.posted);
}

TEST(Detours, GoRoundSeveralStalledConnectionsAtOnce) {
  Lab lab{5};
  lab.stalled = {{0, 1}, {0, 2}, {0, 3}};
  for (int step = 0; step < 100; ++step) {
    for (const unsigned to : {1, 2, 3}) lab.post({0, to});
    lab.step();
  }
  lab.step(3);
  EXPECT_EQ(lab.taken, lab.posted);
}

TEST(Detours, LeaveAConnectionThatIsOnlySlowAlone) {
  Lab lab{3};
  lab.stream({0, 1}, 20);
  lab.slowed = {{0, 1}};
  for (int step = 0; step < 100; ++step) {
    for (int message = 0; message < 3; ++message) lab.post({0, 1});
    lab.step();
  }
  const size_t behind = lab.posted[{0, 1}].size() - lab.taken[{0, 1}].size();
  EXPECT_GE(behind, 20U);
}

TEST(Detours, CopyOnlyAShareOfWhatIsPostedWhenStallsGoOn) {
  constexpr size_t kSize = 100'000, kRounds = 40, kSteps = 100, kPosted = kRounds * kSteps * kSize;
  Lab lab{3};
  for (size_t round = 0; round < kRounds; ++round) {
    lab.stalled = {{0, 1}};
    lab.stream({0, 1}, kSteps, kSize);
    lab.stalled.clear();
    lab.stream({0, 1}, 5 * kSteps);  // Or stalls would become the usual wait.
    ASSERT_TRUE(std::exchange(lab.taken, {}) == std::exchange(lab.posted, {}));
  }
  // Each copy crosses two connections.
  EXPECT_LT(lab.bytes, kPosted + 2 * (kPosted / 4 + (33 << 20)));
  EXPECT_GT(lab.bytes, kPosted + 2 * (kPosted / 4));
}

TEST(Detours, KeepToTheBudgetWhenAllOfAHostsConnectionsStall) {
  constexpr size_t kSize = 100'000;
  Lab lab{8};
  lab.stalled = {{0, 1}, {0, 2}, {0, 3}, {0, 4}, {0, 5}, {0, 6}, {0, 7}};
  for (size_t posted = 5 * kSize; posted < 100'000'000; posted += 5 * kSize) {
    for (const unsigned to : {1, 2, 3, 4, 5}) lab.post({0, to}, kSize);
    lab.step();
    ASSERT_LT(lab.bytes, posted + posted / 4 + (33 << 20));
  }
}

TEST(Detours, LoseNothingThatWasRefusedOnADetour) {
  Lab lab{3};
  lab.stalled = {{0, 1}};
  lab.refusing = true;
  lab.stream({0, 1}, 20);
  lab.refusing = false;
  lab.stalled.clear();
  lab.step(3);
  EXPECT_EQ(lab.taken, lab.posted);
}

TEST(Detours, DeliverEachMessageOnceAndInOrderThroughAnyStalls) {
  constexpr unsigned kHosts = 5;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Lab lab{kHosts};
    Random random{seed};
    const auto any_pair = [&] {
      const unsigned from = random.below(kHosts);
      return Pair{from, (from + 1 + random.below(kHosts - 1)) % kHosts};
    };
    for (int step = 0; step < 1000; ++step) {
      for (int message = 0; message < 8; ++message) lab.post(any_pair());
      if (random.below(10) == 0) lab.stalled.insert(any_pair());
      if (random.below(4) == 0) lab.stalled.erase(any_pair());
      lab.step();
    }
    lab.stalled.clear();
    lab.step(3);
    ASSERT_TRUE(lab.taken == lab.posted) << "seed " << seed;
  }
}

// Under AddressSanitizer this also shows that no frame makes it read out of bounds.
TEST(Detours, RefuseDamagedFrames) {
  std::vector<std::string> frames;
  const auto keep = [&](HostId, std::string_view frame) { frames.emplace_back(frame); };
  const auto accept = [](HostId, std::string_view) { return true; };
  Detours first{HostId{0}, 3, keep, accept};
  Detours second{HostId{1}, 3, keep, accept};
  first.enable(1ms);
  first.post(HostId{1}, "there", 1s);
  second.receive(HostId{0}, frames.at(0), 1s);
  second.tick(1s);
  second.post(HostId{0}, "and back", 1s);
  ASSERT_EQ(frames.size(), 3);

  std::mt19937_64 random{1};
  int refused = 0;
  for (int round = 0; round < 5000; ++round) {
    Detours host{HostId{0}, 3, [](HostId to, std::string_view) { EXPECT_GT(index_of(to), 0); }, accept};
    host.enable(1ms);
    host.post(HostId{1}, "there", 1s);
    try {
      host.receive(HostId{1}, mutated(frames[1 + round % 2], random), 2s);
      host.tick(3s);
    } catch (const WireError&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 1000);
}

}  // namespace
}  // namespace skein

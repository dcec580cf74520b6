#include "model/users/tcp.hh"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <utility>

#include "base/random.hh"
#include "dataplane/packet/handle_audit.hh"
#include "model/users/tcp_receiver.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using Control = UserSettings::Control;

// A path with no queue, on which a round's packets all leave together.
struct Lockstep {
  using Words = std::vector<uint32_t>;

  explicit Lockstep(Control chosen, uint32_t packets = tcp::TcpSender::kEndless) : control(chosen) {
    sender.connect(packets);
  }

  // Returns how many were sent. `on_the_way` may lose, mark or reorder them.
  size_t round(const std::function<void(Words&)>& on_the_way = [](Words&) {}) {
    Words data;
    if (!sender.may_send()) {
      now += sender.patience();
      sender.expire(control);
      data.push_back(sender.send(now));
    }
    while (sender.may_send()) data.push_back(sender.send(now));
    const size_t sent = data.size();
    on_the_way(data);
    now += 100ms;
    for (const uint32_t word : data) {
      for (int answers = receiver.take(word, now); answers > 0; --answers) {
        const uint32_t answer = receiver.acknowledge();
        if (loses_answer()) continue;
        const tcp::TcpSender::News news = sender.take(answer, now, control);
        confirmed += news.confirmed;
        lost += news.lost;
      }
    }
    return sent;
  }
  void grow_to(double window) {
    while (sender.window() < window) round();
  }

  Control control;
  tcp::TcpSender sender;
  tcp::TcpReceiver receiver;
  std::function<bool()> loses_answer = [] { return false; };
  RunTime now{};
  uint64_t confirmed = 0, lost = 0;
};

TEST(Tcp, AHandshakeIsFollowedByTenPacketsAndThenTwiceAsMany) {
  Lockstep path{Control::kCubic};
  for (const size_t packets : {1, 10, 20, 40, 80}) EXPECT_EQ(path.round(), packets);
}

// Every packet must be sent, which takes 20 s. One acknowledgement answers a whole round.
TEST(Tcp, AWindowHoldsAsItsNumbersWrap) {
  if (kIsChecked) GTEST_SKIP() << "it would take minutes";
  tcp::TcpSender sender;
  sender.connect(tcp::TcpSender::kEndless);
  RunTime now{};
  uint64_t sent = 0, confirmed = 0;
  while (sent < (uint64_t{1} << 32) + 4 * uint64_t{tcp::kLargestWindow}) {
    for (; sender.may_send(); ++sent) sender.send(now);
    ASSERT_LE(sender.in_flight(), sender.window()) << sent;
    const auto all_came = static_cast<uint32_t>(sent) << tcp::kNumberAt;
    confirmed += sender.take(all_came, now += 100ms, Control::kReno).confirmed;
  }
  EXPECT_EQ(confirmed, sent - 1);
}

TEST(Tcp, AllLossesOfOneWindowReduceItOnce) {
  for (const auto& [control, factor] : {std::pair{Control::kCubic, 0.7}, {Control::kReno, 0.5}}) {
    Lockstep path{control};
    path.grow_to(320);
    path.round([](Lockstep::Words& data) {
      for (const int at : {200, 100, 0}) data.erase(data.begin() + at);
    });
    EXPECT_EQ(path.lost, 3U);
    EXPECT_NEAR(path.sender.window(), 320 * factor, 1);
  }
}

TEST(Tcp, AMarkReducesTheWindowOnceAndNothingIsSentAgain) {
  Lockstep path{Control::kReno};
  path.grow_to(80);
  path.round([](Lockstep::Words& data) { data[0] |= Identity::kMarked; });
  for (int round = 0; round < 5; ++round) path.round();
  EXPECT_NEAR(path.sender.window(), 45, 1);
  EXPECT_EQ(path.lost, 0U);
}

TEST(Tcp, APacketThatWasOnlyOvertakenUndoesTheReduction) {
  Lockstep path{Control::kCubic};
  path.grow_to(80);
  path.round([](Lockstep::Words& data) { std::rotate(data.begin(), data.begin() + 3, data.begin() + 9); });
  EXPECT_GE(path.sender.window(), 80);
}

Lockstep::Words burst_of(tcp::TcpSender& sender) {
  Lockstep::Words data;
  while (sender.may_send()) data.push_back(sender.send({}));
  return data;
}

// For each packet: '-' if it gets no answer, or else how many packets its answer adds to `released`.
std::string clock_out(Lockstep& path, const Lockstep::Words& data, Lockstep::Words& released) {
  std::string pattern;
  for (const uint32_t word : data) {
    if (path.receiver.take(word, path.now) == 0) {
      pattern += '-';
      continue;
    }
    path.sender.take(path.receiver.acknowledge(), path.now, path.control);
    const Lockstep::Words burst = burst_of(path.sender);
    released.insert(released.end(), burst.begin(), burst.end());
    pattern += std::to_string(burst.size());
  }
  return pattern;
}

TEST(Tcp, APairIsAnsweredAtItsEndEvenAfterALonePacket) {
  Lockstep path{Control::kReno};
  path.round();
  const uint32_t lone = path.sender.send(path.now);
  path.sender.take(path.receiver.acknowledge(), path.now, path.control);
  EXPECT_EQ(path.receiver.take(lone, path.now), 0);
  for (const int answers : {1, 1, 0, 1})
    EXPECT_EQ(path.receiver.take(path.sender.send(path.now), path.now), answers);
}

TEST(Tcp, ARecoverySendsOnePacketForEveryTwoThatArrive) {
  Lockstep path{Control::kReno};
  path.grow_to(20);
  Lockstep::Words data = burst_of(path.sender), released;
  data.erase(data.begin());
  EXPECT_EQ(clock_out(path, data, released), "1110101010101010101");
}

TEST(Tcp, ALostRepairDoesNotReduceTheWindowAgain) {
  Lockstep path{Control::kReno};
  path.grow_to(40);
  Lockstep::Words data = burst_of(path.sender);
  // Two packets leave before the loss shows.
  for (const int lost : {0, 2}) {
    data.erase(data.begin() + lost);
    clock_out(path, std::exchange(data, {}), data);
  }
  EXPECT_NEAR(path.sender.window(), 20, 1);
}

void reverse_eights(Lockstep::Words& data) {
  for (auto first = data.begin(); data.end() - first > 8; first += 8) std::reverse(first, first + 8);
}

TEST(Tcp, SteadyReorderingIsNoLossAndHidesNone) {
  Lockstep path{Control::kReno};
  path.round();
  path.round(reverse_eights);
  const uint64_t at_first = path.lost;
  for (int round = 0; round < 5; ++round) path.round(reverse_eights);
  EXPECT_EQ(path.lost, at_first);
  const double window = path.sender.window();
  EXPECT_GE(window, 320) << "slow start goes on";

  path.round([](Lockstep::Words& data) {
    reverse_eights(data);
    data.erase(data.begin() + 20);
  });
  const double before = path.sender.window();
  path.round(reverse_eights);
  EXPECT_EQ(path.lost, at_first + 1);
  EXPECT_NEAR(path.sender.window(), before / 2, 2);
}

TEST(Tcp, LaterAcknowledgementsMakeUpForAnyThatAreLost) {
  for (const int unheard : {0, 500, 600, 3000}) {
    for (const int dropped : {0, 1, 256, 1024, 1500}) {
      Lockstep path{Control::kReno, 100'000};
      path.grow_to(10'240);
      path.loses_answer = [left = unheard]() mutable { return left-- > 0; };
      path.round([&](Lockstep::Words& data) { data.erase(data.begin(), data.begin() + dropped); });
      EXPECT_EQ(path.lost, static_cast<uint64_t>(dropped)) << unheard;
      EXPECT_EQ(path.sender.window() < 10'240, dropped > 0) << unheard;
    }
  }
}

TEST(Tcp, OneTimeoutSettlesAWindowThatLostBothWays) {
  Lockstep path{Control::kReno};
  path.grow_to(5120);
  path.loses_answer = [] { return true; };
  path.round([](Lockstep::Words& data) { data.resize(data.size() - 3000); });
  path.loses_answer = [] { return false; };
  EXPECT_EQ(path.round(), 1U);
  EXPECT_EQ(path.lost, 3000U);
  EXPECT_EQ(path.sender.in_flight(), 0U);
}

TEST(Tcp, CubicIsBackAtItsPeakWhenTheRfcSays) {
  Lockstep path{Control::kCubic};
  path.grow_to(1280);
  path.round([](Lockstep::Words& data) { data.erase(data.begin()); });
  const RunTime reduced = path.now;
  const double plateau_s = std::cbrt(1280 * 0.3 / 0.4);
  for (const double seconds : {3.0, plateau_s, 16.0}) {
    while (to_seconds(path.now - reduced) < seconds) path.round();
    EXPECT_NEAR(path.sender.window(), 1280 + 0.4 * std::pow(seconds - plateau_s, 3), 13);
  }
}

// The formula is for large windows. At 20 packets, rounding them down costs a tenth.
TEST(Tcp, RenoFollowsMathissFormula) {
  for (const uint64_t one_in : {2'000, 10'000}) {
    Lockstep path{Control::kReno};
    uint64_t count = 0;
    const auto run = [&](int rounds) {
      for (path.confirmed = 0; rounds > 0; --rounds)
        path.round([&](Lockstep::Words& data) {
          std::erase_if(data, [&](uint32_t) { return ++count % one_in == 0; });
        });
    };
    run(500);
    run(2000);
    const double window = std::sqrt(1.5 * static_cast<double>(one_in));
    EXPECT_NEAR(static_cast<double>(path.confirmed) / 2000, window, window / 10);
  }
}

TEST(Tcp, SilenceDoublesTheTimeoutAndTheTransferStillEndsWhole) {
  Lockstep path{Control::kCubic, 500};
  const auto lose_all = [](Lockstep::Words& data) { data.clear(); };
  EXPECT_EQ(path.sender.patience(), 1s);
  path.grow_to(40);
  path.round(lose_all);
  for (const Nanos timeout : {300ms, 600ms, 1200ms}) {
    EXPECT_EQ(path.sender.patience(), timeout);
    EXPECT_EQ(path.round(lose_all), 1U);
  }
  Random random{1};
  uint64_t received = path.confirmed;
  while (!path.sender.is_done()) {
    path.round([&](Lockstep::Words& data) {
      std::erase_if(data, [&](uint32_t) { return random.below(10) == 0; });
      received += data.size();
    });
  }
  EXPECT_EQ(path.confirmed, 500U);
  EXPECT_NEAR(static_cast<double>(received), 500.5, 0.5);
}

TEST(Tcp, AHandshakeEndsWithTheFirstAnswerToAnyOfItsTries) {
  for (const size_t answered : {0, 1, 2}) {
    Lockstep path{Control::kCubic};
    std::vector<std::pair<uint32_t, RunTime>> tries{{path.sender.send(path.now), path.now}};
    while (tries.size() < 3) {
      path.now += path.sender.patience();
      path.sender.expire(path.control);
      tries.emplace_back(path.sender.send(path.now), path.now);
    }
    const auto [word, sent] = tries[answered];
    path.now += 200ms;
    ASSERT_TRUE(path.receiver.take(word, path.now));
    EXPECT_EQ(path.sender.take(path.receiver.acknowledge(), path.now, path.control).round_trip,
              path.now - sent);
    EXPECT_EQ(path.sender.window(), 10);
  }
}

TEST(Tcp, ADoubledTimeoutStandsUntilARoundTripIsMeasured) {
  Lockstep path{Control::kReno};
  path.round();
  const auto answer = [&](uint32_t word, Nanos later) {
    path.receiver.take(word, path.now);
    path.sender.take(path.receiver.acknowledge(), path.now += later, path.control);
  };
  const uint32_t delayed = path.sender.send(path.now);
  path.sender.expire(path.control);
  const uint32_t again = path.sender.send(path.now += 300ms);
  answer(delayed, 400ms);
  EXPECT_EQ(path.sender.patience(), 600ms);
  answer(again, 500ms);
  EXPECT_EQ(path.sender.patience(), (100ms + 900ms) / 2 + 200ms);
}

TEST(Tcp, OnlyTcpsOwnLargestWindowLimitsALongFastPath) {
  Lockstep path{Control::kReno};
  path.grow_to(tcp::kLargestWindow);
  EXPECT_EQ(path.lost, 0U);
  const size_t sent =
      path.round([](Lockstep::Words& data) { data.erase(data.begin(), data.begin() + 700'000); });
  EXPECT_EQ(sent, tcp::kLargestWindow);
  EXPECT_EQ(path.lost, 700'000U);
}

}  // namespace
}  // namespace skein

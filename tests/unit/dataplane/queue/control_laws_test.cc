// Each discipline by itself, against figures that are worked out from its RFC's formulas.
#include <gmock/gmock.h>

#include <cmath>
#include <map>

#include "base/random.hh"
#include "dataplane/queue/managed_queue.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using LawQueue = ManagedQueue<int>;

void add(LawQueue& queue, Nanos time, Label label = {}, int count = 1, uint32_t bytes = 1000) {
  for (; count > 0; --count) queue.push(0, {label, RunTime{time}, bytes});
}

// Gives a turn each millisecond, and returns those at which a packet is dropped.
std::vector<int64_t> drop_times(LawQueue& queue, Nanos from, Nanos until) {
  std::vector<int64_t> times;
  for (Nanos now = from; now < until; now += 1ms) {
    while (queue.pop(RunTime{now}).treatment == Treatment::kDrop) times.push_back(now / 1ms);
  }
  return times;
}

std::map<Treatment, int> count_treatments(LawQueue& queue, Nanos now, int turns) {
  std::map<Treatment, int> counts;
  for (; turns > 0; --turns) ++counts[queue.pop(RunTime{now}).treatment];
  return counts;
}

TEST(CodelLaw, DropsComeAnIntervalOverTheRootOfTheirCountApart) {
  for (const Discipline discipline : {Discipline::kCodel, Discipline::kFqCodel}) {
    LawQueue queue{{discipline, 20ms, 300ms}};
    add(queue, 0ms, {}, 5000);
    std::vector<int64_t> expected;
    for (double ms = 320; ms < 2999; ms += 300 / std::sqrt(expected.size()))
      expected.push_back(std::llround(std::ceil(ms)));
    EXPECT_EQ(drop_times(queue, 0ms, 3s), expected);
  }
}

// The first episode has five drops, four of them after its start. 100 ms over the roots of 4 and 1 follow.
// Its sixth was due at 428.2 ms, so the 16 intervals end at 2028.2 ms.
TEST(CodelLaw, AnEpisodeTakesUpTheLastOnesRateOnlyWithinSixteenIntervals) {
  for (const auto& [start, gap] : {std::pair{1000, 50}, {1923, 50}, {1924, 100}, {3000, 100}}) {
    LawQueue queue{{Discipline::kCodel}};
    add(queue, 0ms, {}, 1000);
    ASSERT_EQ(drop_times(queue, 0ms, 400ms).size(), 5);
    queue.take_all();
    add(queue, start * 1ms, {}, 1000);
    const std::vector<int64_t> times = drop_times(queue, start * 1ms, start * 1ms + 400ms);
    EXPECT_EQ(times.at(0), start + 105);
    EXPECT_EQ(times.at(1), start + 105 + gap);
  }
}

TEST(CodelLaw, AQueueOfOnePacketIsLeftAloneHoweverSlow) {
  LawQueue queue{{Discipline::kCodel}};
  add(queue, 0ms);
  for (Nanos now = 1s; now < 20s; now += 1s) {
    add(queue, now);
    EXPECT_EQ(queue.pop(RunTime{now}).treatment, Treatment::kNone);
  }
}

// RFC 8289, section 4.4. Each of 20 flows has two packets waiting, for 40 ms.
TEST(FqCodelLaw, WhetherAQueueIsTooShortToSignalGoesByAllItsFlows) {
  for (const bool is_format_6 : {false, true}) {
    LawQueue queue{{.discipline = Discipline::kFqCodel, .spares_short_flows = is_format_6}};
    for (uint32_t flow = 0; flow < 20; ++flow) add(queue, 0ms, {flow, 0, Ecn::kEct0}, 2, 1500);
    int marks = 0;
    for (Nanos now = 40ms; now < 160ms; now += 1ms) {
      const LawQueue::Taken taken = queue.pop(RunTime{now});
      marks += taken.treatment == Treatment::kMark ? 1 : 0;
      add(queue, now, {taken.ticket.flow, 0, Ecn::kEct0}, 1, 1500);
    }
    EXPECT_EQ(marks, is_format_6 ? 0 : 20);
  }
}

TEST(FqCodelLaw, ANewFlowGoesFirstOnlyForAQuantum) {
  LawQueue queue{{Discipline::kFqCodel}};
  add(queue, 0ms, {1}, 10);
  count_treatments(queue, 0ms, 3);
  add(queue, 0ms, {2}, 10);
  std::vector<uint32_t> flows(8);
  std::ranges::generate(flows, [&] { return queue.pop({}).ticket.flow; });
  EXPECT_THAT(flows, testing::ElementsAre(2, 2, 2, 1, 1, 2, 2, 1));
}

TEST(FqCodelLaw, TheFlowWithMostBytesLosesItsOldestPacket) {
  LawQueue queue{{Discipline::kFqCodel}};
  Random random{5};
  std::map<uint32_t, int64_t> bytes;
  std::map<uint32_t, RunTime> last_taken;
  for (Nanos now{0}; now < 20'000us; now += 1us) {
    const uint32_t flow = random.below(200), size = 40 + random.below(1460);
    add(queue, now, {flow}, 1, size);
    bytes[flow] += size;
    if (queue.packets() < 500) continue;
    const bool evicts = random.below(2) == 0;
    const Ticket taken = (evicts ? queue.evict() : queue.pop(RunTime{now})).ticket;
    const auto is_fatter = [&](const auto& other) { return other.second > bytes[taken.flow]; };
    ASSERT_FALSE(evicts && std::ranges::any_of(bytes, is_fatter));
    ASSERT_LE(std::exchange(last_taken[taken.flow], taken.joined), taken.joined);
    bytes[taken.flow] -= taken.bytes;
  }
}

// With updates each 15 ms, alpha is 0.15 Hz and beta 3 Hz. For a packet that has waited 60 ms, p' is then
// 0.15 x (0 + 0.015 + 0.03 + 0.045) + 3 x 0.06.
constexpr double kBaseAt60Ms = 0.1935;

TEST(DualPi2Law, ClassicPacketsGetTheSquareOfTheBaseProbability) {
  for (const auto& [ecn, treatment] :
       {std::pair{Ecn::kNotEct, Treatment::kDrop}, {Ecn::kEct0, Treatment::kMark}}) {
    LawQueue queue{{Discipline::kDualPi2}};
    add(queue, 0ms, {.ecn = ecn}, 10'000);
    std::map<Treatment, int> counts = count_treatments(queue, 60ms, 10'000);
    EXPECT_NEAR(counts[treatment], 10'000 * kBaseAt60Ms * kBaseAt60Ms, 1);
    EXPECT_EQ(counts.size(), 2);
  }
}

TEST(DualPi2Law, L4sPacketsGoFirstAndGetTwiceTheBaseProbability) {
  for (const Ecn ecn : {Ecn::kEct1, Ecn::kCe}) {
    LawQueue queue{{Discipline::kDualPi2}};
    add(queue, 0ms, {.ecn = Ecn::kEct0}, 1000);
    add(queue, 60ms, {.ecn = ecn}, 2000);
    int l4s = 0, marked = 0;
    for (int turn = 0; turn < 1600; ++turn) {
      const LawQueue::Taken taken = queue.pop(RunTime{60ms});
      l4s += taken.ticket.ecn == ecn ? 1 : 0;
      marked += taken.ticket.ecn == ecn && taken.treatment == Treatment::kMark ? 1 : 0;
    }
    EXPECT_EQ(l4s, 1500);
    EXPECT_NEAR(marked, 1500 * 2 * kBaseAt60Ms, 1);
  }
}

TEST(DualPi2Law, L4sPacketsAreMarkedOnARampOfTheirOwnWait) {
  for (const auto& [wait, share] : {std::pair{800us, 0.0}, {900us, 0.25}, {1100us, 0.75}, {5000us, 1.0}}) {
    LawQueue queue{{Discipline::kDualPi2}};
    add(queue, 0ms, {.ecn = Ecn::kEct1}, 1002);
    EXPECT_NEAR(count_treatments(queue, wait, 1000)[Treatment::kMark], 1000 * share, 1);
    EXPECT_EQ(count_treatments(queue, wait, 2)[Treatment::kNone], 2);
  }
}

TEST(DualPi2Law, InOverloadEveryKindIsDroppedAlike) {
  constexpr double kBaseAt150Ms = 0.15 * 0.015 * 45 + 3 * 0.15;
  for (const Ecn ecn : {Ecn::kNotEct, Ecn::kEct0, Ecn::kEct1}) {
    LawQueue queue{{Discipline::kDualPi2}};
    add(queue, 0ms, {.ecn = ecn}, 1000);
    std::map<Treatment, int> counts = count_treatments(queue, 150ms, 1000);
    EXPECT_NEAR(counts[Treatment::kDrop], 1000 * kBaseAt150Ms * kBaseAt150Ms, 1);
    EXPECT_EQ(counts[ecn == Ecn::kEct1 ? Treatment::kNone : Treatment::kMark], 0);
    EXPECT_FALSE(queue.backlog().is_at_rest(RunTime{200ms}));
    EXPECT_TRUE(queue.backlog().is_at_rest(RunTime{1s}));
  }
}

TEST(PriorityLaw, TheGreatestDscpGoesFirstAndTheLeastMakesRoom) {
  LawQueue queue{{Discipline::kPriority}};
  int number = 0;
  for (const int dscp : {0, 46, 10, 0, 46, 63, 10})
    queue.push(number++, {{.dscp = static_cast<uint8_t>(dscp)}});
  EXPECT_EQ(queue.evict().item, 3);
  std::vector<int> sent;
  while (!queue.empty()) sent.push_back(queue.pop({}).item);
  EXPECT_THAT(sent, testing::ElementsAre(5, 1, 4, 2, 6, 0));
}

TEST(ManagedQueue, OneThatIsSavedAndRestoredGoesOnAsBefore) {
  for (const Discipline discipline : {Discipline::kCodel, Discipline::kFqCodel, Discipline::kDualPi2}) {
    const Management management{discipline, 2ms, 20ms};
    LawQueue staying{management};
    auto moving = std::make_unique<LawQueue>(management);
    Random random{3};
    int signals = 0;
    for (Nanos now{0}; now < 5s; now += 1ms) {
      const Label label{random.below(5), 0, static_cast<Ecn>(random.below(3))};
      const int count = static_cast<int>(random.below(now % 400ms < 150ms ? 4 : 2));
      add(staying, now, label, count);
      add(*moving, now, label, count);
      if (now % 37ms == 0ms) {
        std::string memory;
        moving->backlog().save(memory);
        for (auto& one : std::exchange(moving, std::make_unique<LawQueue>(management))->take_all())
          moving->push(0, one.ticket);
        std::string_view bytes = memory;
        ASSERT_TRUE(moving->backlog().restore(bytes) && bytes.empty());
      }
      if (staying.empty()) continue;
      const LawQueue::Taken expected = staying.pop(RunTime{now}), taken = moving->pop(RunTime{now});
      ASSERT_EQ(std::pair(taken.ticket.joined, taken.treatment),
                std::pair(expected.ticket.joined, expected.treatment));
      signals += taken.treatment == Treatment::kNone ? 0 : 1;
    }
    EXPECT_GT(signals, 50);
  }
}

}  // namespace
}  // namespace skein

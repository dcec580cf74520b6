#include "dataplane/queue/access_queue.hh"

#include <gmock/gmock.h>

#include "base/random.hh"
#include "support/packets.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using Unit = QueueLimit::Unit;

// At 8 Mbit/s a packet of 1,000 bytes takes a millisecond.
class Bench final : public LinkObserver, private RateSchedule {
 public:
  Bench(Discipline discipline, QueueLimit limit, int64_t burst = 0)
      : RateSchedule(Limiter::of({8e6, limit, burst})),
        limit_(limit),
        management_{discipline},
        queue_(*this) {}

  // Packets are numbered from 0.
  void offer(Nanos time, uint16_t flow = 0, uint16_t bytes = 1000, bool understands_ecn = false) {
    RealHandle packet = pool_.take();
    packet->entry = {.id = PacketId{offered_++}, .src_port = flow, .bytes = bytes};
    packet->time = packet->reached = RunTime{time};
    udp4().copy(packet->payload.data(), kMtu);
    packet->payload[1] = understands_ecn ? 2 : 0;
    packet->entry.ecn = understands_ecn;
    queue_.offer({.packet = std::move(packet),
                  .most_packets = limit_.unit == Unit::kPackets ? limit_.amount : INT64_MAX},
                 management_);
  }
  void drain() { queue_.advance(RunTime{1h}); }
  const AccessQueue& queue() const { return queue_; }

  RateSchedule& rates_for(const Waiting& /*waiting*/, RunTime /*now*/) override { return *this; }
  bool loses_link(Waiting& /*waiting*/, RunTime /*now*/) override { return false; }
  void leave(Waiting waiting, RunTime time) override {
    sent.push_back(index_of(waiting.packet->entry.id));
    send_times.push_back(time);
    waits[waiting.packet->entry.src_port].push_back(time - waiting.packet->time);
    marked += waiting.packet->payload[1] == 3 ? 1 : 0;
  }
  void overflow(Waiting waiting, RunTime time) override {
    dropped.push_back(index_of(waiting.packet->entry.id));
    drop_ms.push_back(std::chrono::round<std::chrono::milliseconds>(time.time_since_epoch()).count());
  }

  std::vector<uint64_t> sent, dropped;
  std::vector<RunTime> send_times;
  std::vector<int64_t> drop_ms;
  std::map<uint16_t, std::vector<Nanos>> waits;
  size_t marked = 0;

 private:
  // The rate never changes.
  Limiter look_up(TickTime /*time*/) override { std::abort(); }
  QueueLimit queue_at(TickTime /*time*/) override { return limit_; }
  Capacity& last_capacity() override { std::abort(); }

  RealPool pool_{2048};
  QueueLimit limit_;
  Management management_;
  AccessQueue queue_;
  uint64_t offered_ = 0;
};

constexpr QueueLimit kRoomy{Unit::kPackets, 10'000};
// Each has room for two packets behind the one being sent.
const std::array<QueueLimit, 3> kTwoWaiting{
    {{Unit::kNanoseconds, 2'500'000}, {Unit::kBytes, 2500}, {Unit::kPackets, 2}}};

TEST(AccessQueue, TailDropRefusesTheNewestAndAnswersAtOnce) {
  for (const QueueLimit& limit : kTwoWaiting) {
    Bench link{Discipline::kTailDrop, limit};
    for (int packet = 0; packet < 5; ++packet) link.offer(0ms);
    link.offer(1100us);
    link.offer(1100us);
    EXPECT_THAT(link.sent, ElementsAre(0, 1, 2, 5));
    EXPECT_THAT(link.dropped, ElementsAre(3, 4, 6));
    EXPECT_EQ(link.send_times.back(), RunTime{4ms});
    EXPECT_EQ(link.queue().next_turn(), kNever);
  }
}

TEST(AccessQueue, HeadDropRefusesTheOldestThatWaits) {
  for (const QueueLimit& limit : kTwoWaiting) {
    Bench link{Discipline::kHeadDrop, limit};
    for (int packet = 0; packet < 5; ++packet) link.offer(0ms);
    EXPECT_THAT(link.dropped, ElementsAre(1, 2));
    EXPECT_EQ(link.queue().waiting_bytes(), 2000);
    EXPECT_EQ(link.queue().next_turn(), RunTime{1ms});
    link.drain();
    EXPECT_THAT(link.sent, ElementsAre(0, 3, 4));
    EXPECT_EQ(link.queue().next_turn(), kNever);
  }
}

TEST(AccessQueue, UnderOtherDisciplinesAPacketThatFindsNoRoomDisplacesNoneOfItsKind) {
  for (const Discipline discipline : {Discipline::kCodel, Discipline::kDualPi2, Discipline::kPriority}) {
    for (const QueueLimit& limit : kTwoWaiting) {
      Bench link{discipline, limit};
      for (int packet = 0; packet < 5; ++packet) link.offer(0ms);
      EXPECT_THAT(link.dropped, ElementsAre(3, 4));
      EXPECT_EQ(link.queue().waiting_bytes(), 2000);
      link.drain();
      EXPECT_THAT(link.sent, ElementsAre(0, 1, 2));
      EXPECT_EQ(link.send_times.back(), RunTime{3ms});
    }
  }
}

TEST(AccessQueue, WithoutDropsOneFlowLeavesAtTheSameTimesUnderEveryDiscipline) {
  for (const int64_t burst : {0, 3000}) {
    std::vector<std::vector<RunTime>> times;
    for (const Discipline discipline : {Discipline::kTailDrop, Discipline::kHeadDrop, Discipline::kFqCodel,
                                        Discipline::kCodel, Discipline::kPriority}) {
      Bench link{discipline, kRoomy, burst};
      Random random{1};
      Nanos now{0};
      for (int packet = 0; packet < 2000; ++packet)
        link.offer(now += Nanos{random.below(2'000'000)}, 0, 40 + random.below(1460));
      link.drain();
      times.push_back(link.send_times);
    }
    EXPECT_EQ(times[0], times[1]);
    EXPECT_EQ(times[0], times[2]);
  }
}

TEST(FqCodel, ASparseFlowPassesABulkOne) {
  Bench link{Discipline::kFqCodel, {Unit::kPackets, 100}};
  for (Nanos now{0}; now < 1s; now += 500us) {
    link.offer(now, 1);
    if (now % 20ms == 0ms) link.offer(now, 2, 100);
  }
  link.drain();
  ASSERT_EQ(link.waits[2].size(), 50);
  EXPECT_THAT(link.waits[2], testing::Each(testing::Lt(2200us)));
}

TEST(FqCodel, FlowsShareBytesEqually) {
  Bench link{Discipline::kFqCodel, kRoomy};
  for (int packet = 0; packet < 500; ++packet) {
    link.offer(0ms, 1, 1500);
    link.offer(0ms, 2, 300);
  }
  link.offer(90ms);
  EXPECT_NEAR(link.waits[1].size() * 1500.0, link.waits[2].size() * 300.0, 1500);
}

// The wait passes 5 ms at 5 ms. Then come gaps of 100 ms over the square roots of 1, 1, 2 and 3.
TEST(FqCodel, AStandingQueueIsSignalledEverMoreOften) {
  for (const bool understands_ecn : {false, true}) {
    Bench link{Discipline::kFqCodel, kRoomy};
    for (int packet = 0; packet < 350; ++packet) link.offer(0ms, 0, 1000, understands_ecn);
    link.drain();
    if (understands_ecn) {
      EXPECT_THAT(link.dropped, IsEmpty());
      EXPECT_EQ(link.marked, 4);
    } else {
      EXPECT_THAT(link.drop_ms, ElementsAre(105, 205, 276, 334));
    }
  }
}

}  // namespace
}  // namespace skein

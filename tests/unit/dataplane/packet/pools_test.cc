#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <random>
#include <set>
#include <thread>

#include "dataplane/packet/buffer_pool.hh"
#include "dataplane/packet/real_queue.hh"

namespace skein {
namespace {

std::optional<uint32_t> take(BufferCache& cache, const Identity& identity) {
  if (!cache.make_ready()) return std::nullopt;
  BufferCache::Run run{cache};
  const uint32_t buffer = run.take(identity);
  run.finish();
  return buffer;
}

TEST(Course, KeepsEachFieldApartAtItsLimits) {
  constexpr uint32_t kTop = Course::kMaxIndex;
  Course course{NodeId{kTop}, kTop, 254};
  course.set_offset_ns(Course::kMaxOffset);
  EXPECT_TRUE(course.is_plain());
  course.take(Course::step(NodeId{kTop}, NodeId{3}));
  EXPECT_EQ(course.node(), NodeId{3});
  EXPECT_EQ(course.column(), kTop);
  EXPECT_EQ(course.offset_ns(), Course::kMaxOffset);
  EXPECT_EQ(course.hops(), 255U);
  EXPECT_FALSE(course.is_plain());
  EXPECT_FALSE(course.is_real());
  course.mark_real();
  course.aim_at(7);
  EXPECT_TRUE(course.is_real());
  EXPECT_EQ(course.column(), 7U);
  EXPECT_EQ(course.hops(), 255U);
}

TEST(Packet, KeepsEachFieldApartAtItsLimits) {
  for (const uint32_t bytes : {Packet::kMaxPlainBytes, Packet::kMaxPlainBytes + 1, 65535U}) {
    const Packet packet{Packet::kMaxBuffers - 1, NodeId{Packet::kMaxNode}, bytes, {NodeId{1}, 2, 3}};
    const bool fits = bytes == Packet::kMaxPlainBytes;
    EXPECT_EQ(packet.buffer(), Packet::kMaxBuffers - 1);
    EXPECT_EQ(packet.to(), NodeId{Packet::kMaxNode});
    EXPECT_EQ(packet.plain_bytes(), fits ? bytes : 0);
    EXPECT_EQ(packet.course.is_plain(), fits);
    EXPECT_FALSE(packet.is_real());
    EXPECT_EQ(packet.course.hops(), 3U);
  }
}

TEST(BufferPool, TakesAnyNumberOfBuffersBackAtOnce) {
  constexpr uint32_t kCapacity = 5 * BufferCache::kBatch + 17;
  BufferPool pool{0, kCapacity};
  BufferCache cache{pool};
  std::vector<Packet> packets;
  while (const auto buffer = take(cache, {})) packets.push_back(Packet{*buffer, {}, 0, {}});
  cache.give_back(packets);
  EXPECT_EQ(cache.held(), 0U);
  std::set<uint32_t> taken;
  while (const auto buffer = take(cache, {})) ASSERT_TRUE(taken.insert(*buffer).second);
  EXPECT_EQ(taken.size(), kCapacity);
}

TEST(BufferPool, GivesEachBufferToOneOwnerAndTakesThemBackFromAnyCache) {
  constexpr uint32_t kCapacity = 5 * BufferCache::kBatch + 17;
  BufferPool pool{0, kCapacity};
  BufferCache births{pool};
  BufferCache deaths{pool};
  std::set<uint32_t> taken;
  while (const auto buffer = take(births, {RunTime{}, static_cast<uint32_t>(taken.size())})) {
    ASSERT_EQ(pool[*buffer].flow, taken.size());
    ASSERT_TRUE(taken.insert(*buffer).second);
  }
  EXPECT_EQ(taken.size(), kCapacity);

  for (const uint32_t buffer : taken) deaths.give_back(Packet{buffer, {}, 0, {}});
  EXPECT_EQ(births.held() + deaths.held(), 0U);
  taken.clear();
  for (BufferCache* cache : {&births, &deaths}) {
    while (const auto buffer = take(*cache, {})) ASSERT_TRUE(taken.insert(*buffer).second);
  }
  EXPECT_EQ(taken.size(), kCapacity);
}

TEST(HandleAudit, StopsAtEachWayToMislayAPacket) {
  HandleAudit audit{4};
  for (const uint32_t buffer : {0, 1, 2}) audit.issue(buffer);
  audit.retire(1);
  audit.reconcile({2, 0});
  EXPECT_DEATH(audit.retire(1), "freed twice");
  EXPECT_DEATH(audit.issue(2), "given to two packets");
  EXPECT_DEATH(audit.reconcile({0}), "leaked");
  EXPECT_DEATH(audit.reconcile({0, 0}), "in two places");
  EXPECT_DEATH(audit.reconcile({0, 1}), "kept once it is freed");
}

TEST(BufferPool, ACheckedBuildCatchesALeakAndASecondFree) {
  if (!kIsChecked) GTEST_SKIP() << "only the sanitizer builds are checked";
  BufferPool pool{0, 2};
  BufferCache one{pool}, other{pool};
  const uint32_t buffer = take(one, {}).value();
  EXPECT_DEATH(pool.audit.reconcile({}), "leaked");
  one.give_back(Packet{buffer, {}, 0, {}});
  pool.audit.reconcile({});
  EXPECT_DEATH(other.give_back(Packet{buffer, {}, 0, {}}), "freed twice");
}

TEST(RealPool, RunsOutAndRecovers) {
  RealPool pool{2};
  RealHandle first = pool.take();
  const uint32_t second = pool.to_number(pool.take());
  EXPECT_EQ(pool.take(), nullptr);
  first->hops = 9;
  first.reset();
  EXPECT_EQ(pool.take()->hops, 0);
  pool.from_number(second).reset();
  EXPECT_EQ(pool.in_use(), 0U);
}

TEST(FreeStack, GivesEachNumberOnceAndTouchesNoMoreThanAreInUse) {
  constexpr uint32_t kCapacity = 100;
  std::mt19937 random{1};
  FreeStack stack{kCapacity};
  std::vector<uint32_t> held;
  size_t most_held = 0;
  for (int step = 0; step < 20'000; ++step) {
    std::vector<uint32_t> numbers(1 + random() % FreeStack::kBundle);
    if (random() % 2 == 0 && numbers.size() <= held.size()) {
      std::ranges::shuffle(held, random);
      stack.give(std::span{held}.last(numbers.size()));
      held.resize(held.size() - numbers.size());
      continue;
    }
    const size_t taken = stack.take(numbers);
    ASSERT_EQ(taken, std::min(numbers.size(), kCapacity - held.size()));
    most_held = std::max(most_held, held.size() + taken);
    for (const uint32_t number : std::span{numbers}.first(taken)) {
      ASSERT_LT(number, most_held);
      ASSERT_EQ(std::ranges::count(held, number), 0);
      held.push_back(number);
    }
  }
  EXPECT_EQ(most_held, kCapacity);
}

TEST(RealQueue, KeepsEachPostersOrderWhileBuffersAreReused) {
  constexpr uint32_t kPosters = 3;
  constexpr uint64_t kEach = 20'000;
  RealPool pool{64};
  RealQueue queue{pool};
  std::vector<std::jthread> posters;
  for (uint32_t poster = 0; poster < kPosters; ++poster) {
    posters.emplace_back([&, poster] {
      for (uint64_t number = 0; number < kEach; std::this_thread::yield()) {
        RealHandle packet = pool.take();
        if (!packet) continue;
        packet->entry = {.id = PacketId{number++}, .from = NodeId{poster}};
        EXPECT_EQ(queue.post(std::move(packet)), nullptr);
      }
    });
  }
  std::array<uint64_t, kPosters> next{};
  for (uint64_t taken = 0; taken < kPosters * kEach; std::this_thread::yield()) {
    queue.drain([&](RealHandle packet) {
      EXPECT_EQ(packet->entry.id, PacketId{next[index_of(packet->entry.from)]++});
      ++taken;
    });
  }
  EXPECT_EQ(pool.in_use(), 0U);
}

TEST(RealQueue, GivesPacketsBackOnceClosed) {
  RealPool pool{2};
  RealQueue queue{pool};
  EXPECT_EQ(queue.post(pool.take()), nullptr);
  int left = 0;
  queue.close([&](RealHandle) { ++left; });
  EXPECT_EQ(left, 1);
  EXPECT_NE(queue.post(pool.take()), nullptr);
  EXPECT_FALSE(queue.has_packets());
  EXPECT_EQ(pool.in_use(), 0U);
}

TEST(RealPool, BatchesOfManyThreadsNeverShareABuffer) {
  constexpr uint32_t kBuffers = 24;
  RealPool pool{kBuffers};
  std::vector<std::jthread> threads;
  for (uint8_t owner = 1; owner <= 4; ++owner) {
    threads.emplace_back([&pool, owner] {
      std::array<RealHandle, 16> packets;
      for (size_t round = 0; round < 20'000; ++round) {
        const std::span taken{packets.data(),
                              pool.take(std::span{packets}.first(1 + round % packets.size()))};
        for (const RealHandle& packet : taken) ASSERT_EQ(std::exchange(packet->hops, owner), 0);
        for (const RealHandle& packet : taken) ASSERT_EQ(packet->hops, owner);
        if (taken.empty()) continue;
        taken.front().reset();
        pool.give_back(taken.subspan(1));
      }
    });
  }
  threads.clear();
  EXPECT_EQ(pool.in_use(), 0);
  std::array<RealHandle, kBuffers + 1> all;
  EXPECT_EQ(pool.take(all), kBuffers);
  std::ranges::sort(all);
  EXPECT_EQ(std::ranges::adjacent_find(all), all.end());
}

}  // namespace
}  // namespace skein

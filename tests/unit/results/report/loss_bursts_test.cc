#include "results/report/loss_bursts.hh"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "support/fake_run.hh"

namespace skein {
namespace {

constexpr std::string_view kBurstColumns = "id,from,to,sent_ns,fate,detail,node,bucket,bucket_to,drop_rule\n";

TEST(LossBursts, CountsEachLossOnceWhateverTheEndpointsAreCalled) {
  const ScratchFolder folder;
  std::string rows(kBurstColumns);
  // Several batches' worth.
  for (int id = 0; id < 90'000; ++id) {
    constexpr std::array kEndings = {"delivered,,no_link,,,", "queue_full,,s0,isl,s1,no_room",
                                     "no_link,ttl,s0,,,"};
    rows += fmt::format("{},queue_full,no_link,{},{}\n", id, id * 1000, kEndings[id % 3]);
  }
  rows.pop_back();
  write_file(folder / "packets.csv", rows);

  const LossBursts bursts =
      loss_bursts(folder.path(), {"queue_full", "no_link"}).at({"queue_full", "no_link"});
  ASSERT_EQ(bursts.total, 2U);
  EXPECT_EQ(bursts.largest[1].cause, "at s0, the queue of its ISL to s1 had no room for it");
  EXPECT_EQ(bursts.largest[1].packets, 30'000U);
  EXPECT_EQ(bursts.largest[1].first_id, 1U);
  EXPECT_EQ(bursts.largest[1].last_ns, 89'998'000);
  EXPECT_EQ(bursts.largest[0].cause, "at s0, its TTL ran out");
  EXPECT_EQ(bursts.largest[0].packets, 30'000U);
}

TEST(LossBursts, ALullEndsOneAndTheLargestAreKept) {
  const ScratchFolder folder;
  std::string rows(kBurstColumns);
  for (int64_t second = 1; second <= 20; ++second)
    for (int64_t packet = 0; packet < second; ++packet)
      rows += fmt::format("{},a,b,{},no_link,loss,a,,,\n", second, second * std::nano::den + packet);
  write_file(folder / "packets.csv", rows);

  const LossBursts bursts = loss_bursts(folder.path(), {"no_link"}).at({"a", "b"});
  EXPECT_EQ(bursts.total, 20U);
  ASSERT_EQ(bursts.largest.size(), 8U);
  EXPECT_EQ(bursts.largest.front().packets, 20U);
  EXPECT_EQ(bursts.largest.back().packets, 13U);
}

}  // namespace
}  // namespace skein

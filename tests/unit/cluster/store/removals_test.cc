#include "cluster/store/removals.hh"

#include <gtest/gtest.h>

namespace skein {
namespace {

// Host a has the tombstone, and b arrives with the run. It was last with c, which the tombstone names.
Removals judged(const std::optional<Inventory>& of_c) {
  Inventory a, b;
  a.rolls["run-1"] = {"a", "c"};
  b.kin = {"b", "c"};
  b.objects.push_back({.key = {"run-1", "part-0"}});
  std::vector<std::pair<HostId, Inventory>> inventories{{HostId{0}, a}, {HostId{1}, b}};
  if (of_c) inventories.emplace_back(HostId{2}, *of_c);
  return judge_removals(inventories, {"a", "b", "c"}, {});
}

TEST(Removals, ReachAnArrivingHostOnlyThroughKinThatIsSeenToHaveStayed) {
  Inventory arriving;
  arriving.kin = {"b", "c"};
  EXPECT_FALSE(judged(Inventory{}).overruled.contains("run-1"));
  EXPECT_TRUE(judged(arriving).overruled.contains("run-1"));
  EXPECT_TRUE(judged(arriving).undecided.empty());
  EXPECT_TRUE(judged(std::nullopt).overruled.contains("run-1"));
}

TEST(Removals, ReachAnArrivingHostThatHadHandedOverWhoeverItsHeirsWere) {
  for (const bool has_handed_over : {false, true}) {
    Inventory a, b;
    a.rolls["run-1"] = {"a"};
    b.kin = {"gone"};
    if (has_handed_over) b.kin.insert(kHandedOver);
    b.objects.push_back({.key = {"run-1", "part-0"}});
    std::vector<std::pair<HostId, Inventory>> inventories{{HostId{0}, a}, {HostId{1}, b}};
    EXPECT_EQ(judge_removals(inventories, {"a", "b"}, {}).upheld.contains("run-1"), has_handed_over);
  }
}

TEST(Removals, AreNotWithdrawnWhileTheAnswerHangsOnASilentHost) {
  EXPECT_TRUE(judged(std::nullopt).undecided.contains("run-1"));
}

}  // namespace
}  // namespace skein

#include "dataplane/engine/bins.hh"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <map>

#include "base/random.hh"
#include "dataplane/scheduler/window.hh"

namespace skein {
namespace {

void expect_bins_for(uint32_t count, int shift) {
  constexpr auto kWindowNs = static_cast<uint32_t>(kWindow.count());
  Random random{count};
  std::vector<Packet> packets, sorted(count + kVectorSlack);
  std::map<std::pair<uint32_t, NodeId>, int> in_bin_at_router;
  size_t newborn = 0;
  for (uint32_t buffer = 0; buffer < count; ++buffer) {
    Course course{NodeId{random.below(40)}, random.below(1000), random.below(4) * 85};
    course.set_offset_ns(random.below(kWindowNs));
    ++in_bin_at_router[{course.offset_ns() >> shift, course.node()}];
    newborn += course.hops() == 0 ? 1 : 0;
    packets.emplace_back(buffer, NodeId{}, 64, course);
  }
  // What lies past the end is stale, and must not be counted.
  for (Packet& packet : sorted) packet.course = {NodeId{}, 0, 0};
  const std::array parts{std::span{packets}.first(count / 3 + 1), std::span{packets}.subspan(count / 3 + 1)};
  std::vector<uint32_t> ends((kWindowNs >> shift) + 1 + kVectorSlack);
  sort_into_bins(parts, shift, std::span{ends}.first(ends.size() - kVectorSlack), sorted.data());

  std::vector<bool> is_seen(count);
  for (uint32_t at = 0; at < count; ++at) {
    const uint32_t bin = sorted[at].course.offset_ns() >> shift;
    ASSERT_TRUE(at < ends[bin] && (bin == 0 || at >= ends[bin - 1]));
    is_seen[sorted[at].buffer()] = true;
  }
  EXPECT_EQ(std::ranges::count(is_seen, true), count);

  Batch<uint32_t> shared;
  EXPECT_EQ(find_shared_bins(std::span{sorted}.first(count), shift, shared), newborn);
  for (const auto& [place, together] : in_bin_at_router)
    EXPECT_TRUE(together == 1 || std::binary_search(shared.begin(), shared.end(), place.first));
}

TEST(Bins, SortAWindowAndFindItsSharedBinsWithEveryInstructionSet) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (const uint32_t count : {1, 7, 16, 509, 512, 3001}) {
      for (const int shift : {0, 6, 13, 14, 16}) {
        SCOPED_TRACE(testing::Message() << hwy::TargetName(target) << ", " << count << ", " << shift);
        expect_bins_for(count, shift);
      }
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace skein

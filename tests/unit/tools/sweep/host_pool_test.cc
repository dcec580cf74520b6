#include "tools/sweep/host_pool.hh"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

namespace skein {
namespace {

using Hosts = HostPool::Hosts;

HostPool::RollCall all_but(const std::set<size_t>& down) {
  return [down](Hosts hosts) {
    std::erase_if(hosts, [&](size_t host) { return down.contains(host); });
    return hosts;
  };
}

TEST(HostPool, TwoBrokenGroupsMakeOneAndAHostThatReturnsMakesAnother) {
  HostPool pool(4, 2, {2, 2});
  EXPECT_EQ(pool.muster(0, all_but({1, 2})), Hosts{});
  EXPECT_EQ(pool.muster(1, all_but({1, 2})), (Hosts{0, 3}));
  EXPECT_EQ(pool.muster(0, all_but({2})), Hosts{});
  EXPECT_EQ(pool.muster(0, all_but({})), (Hosts{1, 2}));
  EXPECT_EQ(pool.muster(1, all_but({})), (Hosts{0, 3}));
}

TEST(HostPool, HostsThatJoinMakeFurtherGroups) {
  HostPool pool(3, 3, {2, 2});
  EXPECT_EQ(pool.grow_to(3), 1);
  EXPECT_EQ(pool.grow_to(4), 2);
  EXPECT_EQ(pool.muster(1, all_but({})), (Hosts{2, 3}));
  EXPECT_EQ(pool.muster(0, all_but({})), (Hosts{0, 1}));
  EXPECT_EQ(pool.grow_to(8), 3);
  EXPECT_EQ(pool.muster(2, all_but({4})), (Hosts{5, 6}));
}

TEST(HostPool, AHostThatStartsNothingIsSoonLeftOutAndLaterTriedAgain) {
  constexpr size_t kHosts = 6;
  for (size_t wanted = 1; wanted <= kHosts; ++wanted) {
    for (size_t bad = 0; bad < kHosts; ++bad) {
      HostPool pool(kHosts, 1, {wanted, std::min(wanted, kHosts - 1)});
      size_t failures = 0;
      for (int run = 0; run < 20; ++run) {
        const bool has_started = std::ranges::count(pool.muster(0, all_but({})), bad) == 0;
        pool.note_start(0, has_started, {});
        failures += has_started ? 0 : 1;
      }
      EXPECT_LE(failures, kHosts) << wanted << " without " << bad;
      EXPECT_EQ(pool.muster(0, all_but({}), HostPool::Moment{std::chrono::hours{1}}).size(), wanted);
    }
  }
}

TEST(HostPool, ANamedHostIsNeverLeftOutForADoubt) {
  HostPool pool(3, 1, {3, 1});
  for (int failure = 0; failure < 5; ++failure) {
    EXPECT_TRUE(std::ranges::includes(pool.muster(0, all_but({}), {}, {1, 2}), Hosts{1, 2}));
    pool.note_start(0, false, {});
  }
}

TEST(HostPool, UnderAnyFaultsGroupsAreApartLargeEnoughAndAsManyAsCanBe) {
  constexpr size_t kHosts = 8;
  for (unsigned seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const size_t wanted = 1 + random() % kHosts, least = 1 + random() % wanted, jobs = kHosts / wanted;
    HostPool pool(kHosts, jobs, {wanted, least});
    std::vector<Hosts> groups(jobs);
    std::set<size_t> down;
    for (int fault = 0; fault < 50; ++fault) {
      if (const size_t host = random() % kHosts; down.erase(host) == 0) down.insert(host);
      for (size_t turn = 0; turn < 2 * jobs; ++turn)
        groups[turn % jobs] = pool.muster(turn % jobs, all_but(down));
      std::set<size_t> used_or_down = down;
      for (const Hosts& group : groups) {
        ASSERT_TRUE(group.empty() || (group.size() >= least && group.size() <= wanted));
        for (const size_t host : group) ASSERT_TRUE(used_or_down.insert(host).second);
      }
      const bool has_idle_job = std::ranges::any_of(groups, &Hosts::empty);
      ASSERT_TRUE(!has_idle_job || kHosts - used_or_down.size() < least);
    }
  }
}

}  // namespace
}  // namespace skein

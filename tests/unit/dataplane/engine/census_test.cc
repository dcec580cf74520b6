#include <gtest/gtest.h>

#include "dataplane/engine/test_cluster.hh"
#include "model/scenario/load.hh"

namespace skein {
namespace {

// The engine's other tests, which stop it with packets in every place, show that none is taken for a leak.
TEST(Census, AnEngineThatHasLostAPacketStopsAsItFinishes) {
  if (!kIsChecked) GTEST_SKIP() << "only the sanitizer builds are checked";
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const Network network{scenario_from_toml(R"(
duration = "1 s"
shells = [{ name = "s", altitude = "1200 km", inclination = "53 deg", planes = 4, per_plane = 4, phasing = 1 }]
)")};
  const auto lose_one = [&] {
    TestCluster cluster{network, 1, 1};
    RealPool& pool = cluster.engines[0].real_pool();
    pool.audit.issue(0);
    cluster.finish();
  };
  EXPECT_DEATH(lose_one(), "leaked");
}

}  // namespace
}  // namespace skein

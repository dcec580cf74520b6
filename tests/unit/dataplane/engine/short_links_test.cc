// The oracle on planes that nearly touch, where slabs must wait for their neighbours in every window.
#include "dataplane/engine/oracle.hh"
#include "dataplane/engine/scripted_edge.hh"
#include "model/scenario/load.hh"

namespace skein {
namespace {

TEST(ShortLinks, ThatAreCutBetweenSlabsChangeNoFate) {
  const Network network{scenario_from_toml(R"(
    duration = "60 ms"
    shells = [{name = "s", altitude = "1200 km", inclination = 70, planes = 300, per_plane = 8, phasing = 1}]
    time = {dilation = 1000, epoch = "15 ms"}
    handover = {slot = "45 s"}
    terminal = {min_elevation = 5}
    terminals = [{name = "users", count = 300, lat = 62, lon = 0, radius = "1500 km"}]
    traffic = [{from = "users", to = "users", rate = "100 Mbit/s", size = "64 B"}])")};
  const ReferenceRun expected = run_reference_model(network, {});
  ASSERT_GT(expected.totals.synthetic.delivered, 5000U);
  for (const unsigned hosts : {1U, 2U}) {
    TestCluster cluster{network, hosts, 6 / hosts};
    expect_synthetic_totals(run_with_entries(cluster, network, {}), expected.totals);
  }
}

}  // namespace
}  // namespace skein

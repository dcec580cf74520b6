#include "results/merge/describe.hh"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "model/scenario/load.hh"
#include "model/timeline/epoch_builder.hh"
#include "record/block.hh"
#include "results/merge/path_sampler.hh"

namespace skein {
namespace {

TEST(Describe, RecordsTheRoutesOfPairsThatSent) {
  const Network network(scenario_from_toml(R"(
    shells = [{name = "s", altitude = "550 km", inclination = 53, planes = 72, per_plane = 22, phasing = 5}]
    endpoints = [{name = "a", lat = 50, lon = 0}, {name = "b", lat = 40, lon = -70}])"));
  Epoch epoch;
  for (EpochBuilder builder{network, {}}; epoch.start < RunTime{std::chrono::seconds{1}};)
    builder.build_next(epoch);
  const NodeId a = network.endpoint_node(EndpointId{0}), b = network.endpoint_node(EndpointId{1});

  std::vector<PathSample> paths;
  uint64_t offset = 0;
  PartWriter writer({.sink = [&](std::string_view block) {
    BlockDecoder().decode(block, std::exchange(offset, offset + block.size()), kKinds<PathSample>,
                          [&](const Record& record) { paths.push_back(std::get<PathSample>(record)); });
  }});
  for (const auto& [from, to] : {std::pair{a, b}, {a, b}, {a, a}, {a, kNoNode}, {NodeId{0}, a}})
    writer.write(Entry{.from = from, .to = to});
  writer.append(describe_network(network));
  const std::array hosts{HostId{1}, HostId{2}};  // The satellites are on the first.
  PathSampler sampler(network, hosts);
  sampler.sample(epoch, writer);
  sampler.write([](RunTime) { return false; }, writer);
  EXPECT_TRUE(paths.empty()) << "a peer may be dead";
  PathSampler bereft = sampler;
  bereft.lose(HostId{2});
  bereft.write([](RunTime) { return true; }, writer);
  EXPECT_TRUE(paths.empty());
  sampler.lose(HostId{3});
  sampler.write([](RunTime) { return true; }, writer);

  ASSERT_EQ(paths.size(), 1U);
  EXPECT_EQ(describe_network(network).node_names.at(index_of(paths[0].nodes.back())), "b");
  EXPECT_NEAR(paths[0].places.front().lat_deg, 50, 1e-6);
  EXPECT_NEAR(paths[0].places.back().lon_deg, -70, 1e-6);
  EXPECT_NEAR(paths[0].places[1].lat_deg, 50, 10);
}

TEST(Describe, ARouteIsOpenOnlyIfAPacketCouldTakeIt) {
  const auto is_open = [](const std::string& rest, HostId lost = HostId{3}) {
    const Network network(scenario_from_toml(R"(
      shells = [{name = "s", altitude = "550 km", inclination = 53, planes = 72, per_plane = 22, phasing = 5}]
      endpoints = [{name = "a", lat = 50, lon = 0}, {name = "b", lat = 40, lon = -70}]
    )" + rest));
    Epoch epoch;
    EpochBuilder{network, {}}.build_next(epoch);
    const std::array hosts{HostId{1}, HostId{2}};  // The satellites are on the first.
    PathSampler sampler(network, hosts);
    sampler.lose(lost);
    return !sampler
                .open_route(epoch, network.endpoint_node(EndpointId{0}), network.endpoint_node(EndpointId{1}))
                .empty();
  };
  EXPECT_TRUE(is_open(""));
  for (const HostId host : {HostId{0}, HostId{1}, HostId{2}}) EXPECT_FALSE(is_open("", host));
  EXPECT_TRUE(is_open("events = [{ at = '0 s', node = 'b', loss = '99 %' }]"));
  EXPECT_FALSE(is_open("events = [{ at = '0 s', node = 'b', loss = '100 %' }]"));
}

TEST(Describe, WarnsOfAHandoverThatWillNotHappen) {
  const std::string sky = R"(
    shells = [{name = "s", altitude = "550 km", inclination = 53, planes = 72, per_plane = 22, phasing = 5}]
    endpoints = [{name = "a", lat = 50, lon = 0}]
  )";
  const Network plain{scenario_from_toml(sky)};
  Epoch epoch;
  EpochBuilder{plain, {}}.build_next(epoch);
  const std::string satellite = plain.name(epoch.endpoints[0].satellite);
  const std::string handover = fmt::format("node = 'a', handover_to = '{}'", satellite);
  const auto warnings = [&](const std::string& rest) {
    return describe_network(Network{scenario_from_toml(sky + rest)}).warnings;
  };
  const auto is_named =
      testing::ElementsAre(testing::HasSubstr("a is not handed over to " + satellite + " at 0.7 s"));
  for (const std::string& subject : {fmt::format("node = '{}'", satellite), std::string{"node = 'a'"},
                                     fmt::format("link = ['a', '{}']", satellite)}) {
    const auto down = [&](int ms) {
      return fmt::format("{{ known = '400 ms', at = '500 ms', for = '{} ms', {}, down = true }}", ms,
                         subject);
    };
    const auto as_change = [&](int ms) {
      return fmt::format("changes = [{}, {{ known = '700 ms', {} }}]", down(ms), handover);
    };
    EXPECT_THAT(warnings(as_change(300)), is_named);
    EXPECT_THAT(warnings(as_change(200)), testing::IsEmpty());
    EXPECT_THAT(
        warnings(fmt::format("changes = [{}]\nevents = [{{ at = '700 ms', {} }}]", down(300), handover)),
        is_named);
  }
}

}  // namespace
}  // namespace skein

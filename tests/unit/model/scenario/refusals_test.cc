#include "model/scenario/limits.hh"
#include "model/scenario/support.hh"
#include "support/source_folder.hh"

namespace skein {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

TEST(Refusals, GiveTheFileLineAndRemedy) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"durration = '1 s'", R"(did you mean "duration"?)"},
      {"handover.polcy = 'sticky'", R"(in handover; did you mean "policy"?)"},
      {"handover.policy = 'best'", "choose from highest, sticky, longest, spread"},
      {"time.duration = '1 s'", "above the first [table]"},
      {"terminal.rate = '1 Mbit/s'", "up_rate and down_rate"},
      {"terminal = { up_rate = '1 Mbit/s', queue = '4000 packets' }", "a queue of 4000 packets lasts 48 s"},
      {"duration = 60", "60 needs a unit; write a time"},
      {"duration = 60 s", "quote every quantity"},
      {"duration = '25 h'", "from 1 ms to 24 h"},
      {"isl.rate = '20 ms'", "write a rate"},
      {"isl.rate = '999 bit/s'", "from 1 kbit/s"},
      {"isl.queue = '9 packets'", "only an endpoint counts packets"},
      {"isl = { rate = '1 Mbit/s', queue = '4 MB' }", "shrink the queue or raise the rate"},
      {"terminal = { up_rate = '1 kbit/s', rate_at_min_elevation = 0.5 }", "below 1 kbit/s"},
      {"terminal = { min_elevation = 5, max_range = '900 km' }", "keep one of the two"},
      {"terminal.loss = nan", "from 0 % to 100 %"},
      {"time.epoch = '1.5 ms'", "whole number of milliseconds"},
      {"time.dilation = -1", "a number from 0"},
      {"time.start = '2026'", "without quotes"},
      {"gateway.antennas = 251", "from 1 to 250"},
      {"gateway.relay = 1", "true or false"},
      {"handover = { outage = '9 ms', outage_max = '8 ms' }", "less than outage"},
      {"presets = 'starlink-gen3'", "did you mean \"starlink-gen"},
      {"terminal = [{ loss = 0 }]", "the line [terminal]"},
      {"gateways.name = 'g'", "[[gateways]]"},
      {"gateways = [{ name = 's/0/0', lat = 0, lon = 0 }]", "could be a satellite's"},
      {"endpoints = [{ name = 'a', lat = 91, lon = 0 }]", "from -90 deg to 90 deg"},
      {"endpoints = [{ name = 'a', lat = 0 }]", "endpoints.0.lon: this is missing"},
      {"endpoints = [{ name = 'a', city = 'Tokio' }]", R"(did you mean "Tokyo"?)"},
      {"endpoints = [{ name = 'a b', lat = 0, lon = 0 }]", "used as a host name"},
      {"endpoints = [{ name = '10.0.0.1', lat = 0, lon = 0 }]", "stands for an address"},
      {"endpoints = [{ name = 'a', lat = 0, lon = 0 }, { name = 'A', lat = 0, lon = 0 }]",
       "is taken by the endpoint"},
      {"terminals = [{ name = 'u', count = 16_000_001, lat_range = [0, 1] }]", "from 1 to 16000000"},
      {"terminals = [{ name = 'u', count = 1 }]", "has no place"},
      {"terminals = [{ name = 'u', count = 1, lat_range = [1, 0] }]", "wrong way round"},
      {"terminals = [{ name = 'u', count = 1, city = 'Rome', discipline = 'fq_codel' }]",
       "always use tail_drop"},
      {"traffic = [{ from = 'gateway', to = 'u', rate = '1 Mbit/s' }]", "there are no gateways"},
      {"events = [{ at = '2 s', until = '1 s', node = 'x', down = true }]", "make it later"},
      {"events = [{ at = '2 s', node = 'x' }]", "changes nothing"},
      {"events = [{ at = '2 s', link = ['x'], down = true }]", "two different names"}};
  for (const auto& mistake : cases) {
    EXPECT_THAT(refusal_of([&] { load_with_shell("\n" + mistake.first); }),
                AllOf(StartsWith("scenario.toml:3: "), HasSubstr(mistake.second)));
  }
}

TEST(Refusals, NameTheSetThatCausedThem) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"seed", "write KEY=VALUE"},
      {"seed=many", "a whole number"},
      {"seed.x=1", "nothing lies within"},
      {"handovr.slot=1s", R"(did you mean "handover"?)"},
      {"traffic.2.rate=1Mbps", "the list has 2 entries"},
      {"endpoints.servr.host=h0", R"(did you mean "server"?)"},
      {"endpoints.a.name=Three", "is taken by the gateway at g/list.csv:3"},
      {"endpoints.server.gateway=One Two", R"(did you mean "One, Two"?)"},
      {"endpoints.server.loss=0", "has no terminal"},
      {"apps.0.name=../x", "cannot start with a dot or hold a slash"},
      {"apps.1.name=x-a", "is taken by the application"},
      {"apps.1.name=x-a.out", "is taken by the application"},
      {"apps.1.name=exec-a", "keeps the files of skein exec"},
      {"apps.1.name=x-a+mirror", "a mirror's copy"},
      {"apps.1.name=scratch@0", "a sweep's run"},
      {"apps.0.on=c", "no endpoint is called"},
      {"shells.w.planes=25000", "past the limit of 200000"},
      {"shells.g.planes=2", "do not match the file's 1 objects"},
      {"terminals.band.count=16000000", "past the limit of 16000000"},
      {"traffic.0.size=19B", "from 20 B to 65535 B"},
      {"traffic.0.from=[band,gateway]", "cannot be mixed"},
      {"events.2.rate=1kbps", "past the limit of 30 s"},
      {"events.3.node=server", "a server has no satellite"}};
  for (const auto& mistake : cases) {
    EXPECT_THAT(refusal_of([&] { resolve_bundle(full_scenario(), {{mistake.first}}); }),
                AllOf(StartsWith("--set " + mistake.first + ": "), HasSubstr(mistake.second)));
  }
}

TEST(Refusals, CoverWhatOnlyAddsUpPastALimit) {
  const std::string users = "terminals = [{ name = 'u', count = 11_000_000, lat_range = [0, 1] }]\n";
  const std::string entry = "[[traffic]]\nfrom = 'u'\nto = 'u'\nrate = '1 Mbit/s'\n";
  EXPECT_THAT(refusal_of([&] { load_with_shell(users + entry + entry + entry); }),
              HasSubstr("33000000 flows"));
  EXPECT_THAT(refusal_of([&] { load_with_shell(users + entry, {{"terminals.u.count=1"}}); }),
              HasSubstr("to itself"));

  std::string endpoints;
  for (uint32_t at = 0; at <= kMaxEndpoints; ++at)
    endpoints += fmt::format("[[endpoints]]\nname = 'e{}'\n", at);
  EXPECT_THAT(refusal_of([&] { load_with_shell(endpoints); }), HasSubstr("limit of 4000"));
}

TEST(Refusals, CoverScale) {
  EXPECT_THAT(refusal_of([] { load_with_shell("", {{}, 0}); }), HasSubstr("positive number"));
  EXPECT_THAT(refusal_of([] { load_with_shell("", {{}, 1e-8}); }), HasSubstr("--scale 1e-08 makes this"));
}

TEST(Refusals, CoverFilesThatAreNoScenario) {
  EXPECT_THAT(refusal_of([] { scenario_from_toml(""); }),
              StartsWith("scenario.toml:1: shells: there are no satellites"));
  EXPECT_THAT(refusal_of([] { load_scenario(source_folder() + "/missing.toml"); }),
              HasSubstr("No such file"));
  EXPECT_THAT(refusal_of([] { load_scenario(source_folder()); }), HasSubstr("Is a directory"));
  EXPECT_THAT(refusal_of([] { load_scenario("/dev/zero"); }), HasSubstr("limit of 16 MB"));
}

TEST(Refusals, CoverAKeyOfEndlessParts) {
  std::string bare, quoted;
  for (int part = 0; part < 1'000'000; ++part) {
    bare += "a.";
    quoted += R"("\"=".',' . )";
  }
  for (const std::string& line :
       {bare + "a = 1", quoted + "a = 1", "[" + bare + "a]", "x = { " + bare + "a = 1 }",
        R"(x = { y = """a"""", z = '\', )" + bare + "a = 1 }"}) {
    EXPECT_THAT(refusal_of([&] { load_with_shell("# it's\n" + line); }),
                StartsWith("scenario.toml:3: a key has more than 16 dotted parts"));
  }
  EXPECT_THAT(refusal_of([&] { load_with_shell("", {{"time={" + bare + "a=1}"}}); }),
              HasSubstr("must be a table"));
}

TEST(Refusals, LeaveDotsInTextAndCommentsAlone) {
  const std::string dots(99, '.');
  for (const char* const form :
       {"name = '{}'", R"(name = "\"{}")", "name = '''\n'{}'''", R"(name = """""{}""")", "#{}"})
    EXPECT_NO_THROW(load_with_shell(fmt::format(fmt::runtime(form), dots))) << form;
  EXPECT_EQ(load_with_shell("", {{"name=" + dots}}).name, dots);
}

}  // namespace
}  // namespace skein

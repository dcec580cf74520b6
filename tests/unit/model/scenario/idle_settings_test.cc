// What an endpoint sets reaches its links, or is refused.
#include "model/scenario/support.hh"

namespace skein {
namespace {

using testing::HasSubstr;

Scenario with_links(const std::string& keys, const std::string& links,
                    const std::vector<std::string>& sets = {}) {
  const std::string text = fmt::format(
      "presets = ['iridium', 'starlink']\n[[endpoints]]\nname = 'a'\nlat = 1\nlon = 2\n{}\nlinks = [{}]",
      keys, links);
  return load_bundle(
      resolve_bundle({{"scenario.toml", text}, {"f", "time_s,delay_ms\n0,30\n"}}, {sets}).bundle);
}

const std::string kTracedDish = "{ name = 'dish', trace = 'f' }",
                  kCellular = "{ name = 'lte', ground = true }";

TEST(IdleSettings, AreRefusedUnlessStored) {
  for (const auto& sample : std::vector<std::array<std::string, 3>>{
           {"loss = '5 %'", kCellular, "it has none"},
           {"handover.outage = '1 s'", kCellular, "it has none"},
           {"shells = 'iridium'", kCellular, "it has none"},
           {"access_delay = '5 ms'", fmt::format("{},{}", kTracedDish, kCellular), "trace gives the delay"},
           {"up_jitter = '5 ms'", fmt::format("{},{}", kCellular, kTracedDish), "trace gives the delay"}}) {
    EXPECT_THAT(refusal_of([&] { with_links(sample[0], sample[1]); }), HasSubstr(sample[2]));
    EXPECT_THAT(with_links(sample[0], sample[1], {"format=7"}).warnings,
                testing::Contains(HasSubstr(sample[2])));
  }
  EXPECT_THAT(refusal_of([] { with_links("", "{ name = 'dish', trace_offset = '1 s' }"); }),
              HasSubstr("links.0.trace_offset: beside the other settings this has no effect"));
  EXPECT_EQ(with_links("access_delay = '5 ms'", kTracedDish + ", { name = 'b' }")
                .endpoints[1]
                .settings.access_delay,
            std::chrono::milliseconds{5});
}

TEST(IdleSettings, TheFilesLinksCannotUndoWhatIsSet) {
  for (const std::string own : {"loss = 0", "up_loss = 0, down_loss = 0"}) {
    const std::string dish = fmt::format("{{ name = 'dish', {} }}", own);
    EXPECT_THAT(refusal_of([&] { with_links("", dish, {"endpoints.a.loss=5%"}); }), HasSubstr("has its own"));
    EXPECT_EQ(with_links("loss = '5 %'", dish).endpoints[0].settings.up_noise.loss, 0);
  }
  const std::string own_outage = "{ name = 'dish', handover.outage = '1 s' }";
  EXPECT_THAT(refusal_of([&] { with_links("", own_outage, {"endpoints.a.handover.outage=2s"}); }),
              HasSubstr("its own outage"));
  EXPECT_EQ(
      with_links("", own_outage, {"endpoints.a.handover.overlap=1s"}).endpoints[0].settings.outages.overlap,
      std::chrono::seconds{1});
  const Scenario half = with_links("", "{ name = 'dish', up_loss = 0 }", {"endpoints.a.loss=0.5"});
  EXPECT_EQ(half.endpoints[0].settings.down_noise.loss, 0.5);
}

TEST(IdleSettings, ATraceCannotUndoARateThatIsSet) {
  const auto load = [](const std::string& keys, const std::string& rows, const std::string& set) {
    const std::string text = "presets = ['iridium']\n[[endpoints]]\nname = 'a'\nlat = 1\nlon = 2\n" + keys;
    load_bundle(resolve_bundle({{"scenario.toml", text}, {"f", "time_s,up_rate\n" + rows}}, {{set}}).bundle);
  };
  for (const std::string& keys : {std::string{"trace = 'f'"}, fmt::format("links = [{}]", kTracedDish)}) {
    EXPECT_THAT(refusal_of([&] { load(keys, "0,1 Mbit/s", "endpoints.a.up_rate=5Mbit/s"); }),
                HasSubstr("gives this throughout"));
    EXPECT_NO_THROW(load(keys, "0,1 Mbit/s", "endpoints.a.down_rate=5Mbit/s"));
    EXPECT_THROW(load(keys, "0.001,1 Mbit/s", "endpoints.a.up_rate=5Mbit/s"), InputError);
    EXPECT_NO_THROW(load(keys, "0,\n1,1 Mbit/s", "endpoints.a.up_rate=5Mbit/s"));
  }
}

TEST(IdleSettings, TheFileCannotUndoADefaultThatIsSetForAll) {
  const std::string dish = "{ name = 'dish' }";
  for (const auto& sample : std::vector<std::array<std::string, 3>>{
           {"loss = '1 %'", dish, "terminal.loss=5%"},
           {"", "{ name = 'dish', loss = 0 }, " + kCellular, "terminal.up_loss=5%"},
           {"", kTracedDish, "terminal.access_delay=5ms"},
           {"handover.outage = '1 s'", dish, "handover.outage=5ms"},
           {"mtu = 1400", dish, "endpoint.mtu=1280"}}) {
    EXPECT_THAT(refusal_of([&] { with_links(sample[0], sample[1], {sample[2]}); }),
                HasSubstr("have their own"));
    EXPECT_NO_THROW(with_links(sample[0], sample[1], {sample[2], "format=8"}));
    EXPECT_NO_THROW(with_links("", dish, {sample[2]}));
  }
}

TEST(IdleSettings, ATraceOfRatesCannotUndoADefaultRate) {
  const std::string text =
      "presets = ['iridium']\nendpoints = [{ name = 'a', lat = 1, lon = 2, trace = 'f' }]";
  const std::vector<std::string> sets{"terminal.up_rate=1Mbit/s"};
  EXPECT_THAT(refusal_of([&] {
                resolve_bundle({{"scenario.toml", text}, {"f", "time_s,rate_mbps\n0,10\n"}}, {sets});
              }),
              HasSubstr("or a trace's"));
}

TEST(IdleSettings, AKeyThatIsSetIsRefusedOnlyIfNothingTakesIt) {
  const auto load = [](const std::string& keys, const std::string& set) {
    const std::string text = "presets = ['iridium']\n[[endpoints]]\nname = 'a'\nlat = 1\nlon = 2\n" + keys;
    resolve_bundle({{"scenario.toml", text}, {"f", "time_s,loss\n0,0.1\n"}}, {{set}});
  };
  EXPECT_THROW(load("trace = 'f'", "terminal.loss=5%"), InputError);
  EXPECT_THROW(load("trace = 'f'", "endpoints.a.up_loss=5%"), InputError);
  EXPECT_NO_THROW(load("trace = 'f'", "endpoints.a.up_rate=5Mbit/s"));
  EXPECT_THROW(load(fmt::format("links = [{}]", kCellular), "terminal.loss=5%"), InputError);
  const std::string cell =
      "loss = 0\n[[cells]]\nmembers = 'a'\nup_rate = '9 Mbit/s'\ndown_rate = '9 Mbit/s'\n";
  EXPECT_NO_THROW(load(cell, "terminal.loss=5%"));
  EXPECT_THROW(load(cell + "neighbours = 0", "terminal.loss=5%"), InputError);
}

TEST(IdleSettings, AVariableThatIsSetIsRefusedOnlyIfNothingTakesIt) {
  const auto load = [](const std::string& keys, const std::vector<std::string>& sets) {
    const std::string text =
        "presets = ['iridium']\nvariables.r = 1\n[[endpoints]]\nname = 'a'\nlat = 1\nlon = 2\n" + keys;
    load_bundle(resolve_bundle({{"scenario.toml", text}, {"f", "time_s,rate_mbps\n0,5\n"}}, {sets}).bundle);
  };
  for (const std::string idle :
       {"down_rate = '9 Mbit/s'\n[terminal]\ndown_rate = '${r} Mbit/s'",
        "loss = 0\n[terminal]\nloss = '${r}'", "trace = 'f'\nup_rate = '${r} Mbit/s'",
        "up_rate = '${r} Mbit/s'\nlinks = [{ name = 'd', trace = 'f' }]",
        "loss = '${r} %'\nlinks = [{ name = 'd', loss = 0 }]",
        "handover.outage = '${r} s'\nlinks = [{ name = 'd', handover.outage = '0 s' }]"}) {
    SCOPED_TRACE(idle);
    const std::vector<std::string> set{"variables.r=0.5"};
    EXPECT_THAT(refusal_of([&] { load(idle, set); }), HasSubstr("variables.r=0.5: this goes only to"));
    EXPECT_NO_THROW(load(idle, {}));
    for (const char* const use :
         {"\n[[apps]]\non = 'a'\ncommand = 'true'", "\n[routing]\ncontroller = 'true'",
          "\n[[endpoints]]\nname = 'b'\nlat = '${r}'\nlon = 0\nloss = 0\ndown_rate = '9 Mbit/s'"})
      EXPECT_NO_THROW(load(idle + use, set)) << use;
  }
}

TEST(IdleSettings, ATracedDishKeepsItsEndpointsOutages) {
  EXPECT_EQ(with_links("handover.outage = '1 s'", kTracedDish).endpoints[0].settings.outages.outage,
            std::chrono::seconds{1});
  EXPECT_TRUE(with_links("handover = {}", kTracedDish).endpoints[0].settings.outages.has_outages());
  EXPECT_FALSE(with_links("", kTracedDish).endpoints[0].settings.outages.has_outages());
}

TEST(IdleSettings, AGroundLinkIsNotWarnedOfHandovers) {
  EXPECT_THAT(with_links("", "{ name = 'lte', ground = true, trace = 'f' }").warnings, testing::IsEmpty());
  EXPECT_THAT(with_links("", kTracedDish).warnings, testing::ElementsAre(HasSubstr("handovers")));
}

}  // namespace
}  // namespace skein

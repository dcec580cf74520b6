#include <gtest/gtest.h>

#include "model/scenario/demand_matrix.hh"
#include "model/scenario/support.hh"
#include "model/traffic/birth_chunks.hh"

namespace skein {
namespace {

using testing::HasSubstr;

Scenario with_matrix(const std::string& table, const std::string& keys = "",
                     const Overrides& overrides = {}) {
  const std::string toml = kOneShell + R"(
gateways = [{ name = "west", lat = 40, lon = -75 }, { name = "east", lat = 50, lon = 9 }]
terminals = [{ name = "few", count = 3, city = "Rome" }, { name = "many", count = 40, city = "Lima" }]
endpoints = [{ name = "laptop", city = "Oslo" }]
traffic = [{ matrix = "tm.csv")" +
                           keys + R"( }, { from = "few", to = "many", rate = "7 Mbit/s" }])";
  return resolve_bundle({{"scenario.toml", toml}, {"tm.csv", table}}, overrides).scenario;
}

std::string rows_of_matrix(const Scenario& scenario) {
  const DemandMatrix& matrix = *scenario.traffic[0].matrix;
  std::string text;
  for (const DemandMatrix::Row& row : matrix.rows)
    text +=
        fmt::format("{}>{} {:g};", matrix.ends[row.from].name, matrix.ends[row.to].name, row.rate_bps / 1e6);
  return text;
}

TEST(Matrix, IsReadAsPeopleSaveIt) {
  for (const char* const table : {
           "from,to,rate\nTokyo,west,1.5 Mbit/s\nfew,S\u00e3o Paulo,20000 kbit/s\n",
           "\xef\xbb\xbf\"From\",To,\"Rate (Mbit/s)\"\r\n\"Tokyo\",west,\"1.5\"\r\nfew,São Paulo,20\r\n,,",
           "Traffic in 2026;;\n\nSource;Destination;Demand [Mbps]\nTokyo;west;1,5\nfew;S\u00e3o Paulo;20\n",
           ",src,dst,rate_gbps\n0,Tokyo,west,0.0015\n1,few,S\u00e3o Paulo,2e-2",
           "# A comment\nrate_kbps\ttarget\torigin\r1500\twest\t Tokyo \r20000\tS\u00e3o Paulo\tfew\r",
       })
    EXPECT_EQ(rows_of_matrix(with_matrix(table)), "Tokyo>west 1.5;few>S\u00e3o Paulo 20;") << table;
}

TEST(Matrix, NamesTheCauseOfARefusal) {
  const std::string head = "from,to,rate_mbps,start_s,stop_s\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {head, "has no demands"},
      {"from,to,rate\nfew,many,5\n", "tm.csv:2: \"5\" under \"rate\" needs a unit"},
      {",Tokyo,Paris\nTokyo,0,5\nParis,5,0\n", "a square table"},
      {"{\"few_many\": 5}", "is JSON"},
      {head + "few,Tokio,5,,\n", "did you mean \"Tokyo\"?"},
      {head + "few,S\xe3o Paulo,5,,\n", "save the file as UTF-8"},
      {head + "few,laptop,5,,\n", "is the endpoint"},
      {head + "few,,5,,\n", "nothing under \"to\""},
      {head + "few,many,,,\n", "has no rate"},
      {head + "few,many,-1,,\n", "is not from 0 bit/s"},
      {head + "few,many,5,3,3\n", "stops no later"},
      {head + "Tokyo,\"Tokyo, Japan\",5,,\n", "would send to itself"},
      {head + "west,west,5,,\n", "would send to itself"},
      {head + "gateway,west,5,,\n", "name both gateways"},
      {head + "few,Paris,5,,\nmany,few,1,,\nFEW,paris,6,,\n", "tm.csv:4: line 2 has the same two ends"},
      {"time_s,from,to,rate_mbps\n0,few,many,5\n10,few,many,6\n", "stop one where the other starts"}};
  for (const auto& one : cases)
    EXPECT_THAT(refusal_of([&] { with_matrix(one.first); }), HasSubstr(one.second));
  for (const char* const keys : {", rate = '1 Mbit/s'", ", zipf = 1", ", model = 'bulk'"})
    EXPECT_THAT(refusal_of([&] { with_matrix(head + "few,many,5,,\n", keys); }), HasSubstr("matrix"));
  std::string spans = head;
  for (int second = 0; second < 4000; ++second)
    spans += fmt::format("few,many,5,{},{}\n", second, second + 1);
  EXPECT_THAT(refusal_of([&] { with_matrix(spans); }), HasSubstr("round the times"));
}

TEST(Matrix, ANameMeansOneThing) {
  const auto to = [](const std::string& name, std::vector<std::string> sets) {
    return with_matrix("from,to,rate_mbps\nmany," + name + ",1\n", "", {std::move(sets)});
  };
  const std::string london = "endpoints.0.name=london";
  for (const char* const name : {"london", "London"}) {
    EXPECT_THAT(refusal_of([&] { to(name, {london}); }), HasSubstr(R"(is the endpoint "london")"));
    EXPECT_THAT(refusal_of([&] { to(name, {"endpoints.0.count=2", london}); }), HasSubstr("is the endpoint"));
  }
  EXPECT_EQ(to("\"London, United Kingdom\"", {london}).terminal_groups.size(), 3U);
  EXPECT_THAT(refusal_of([&] { to("Few", {"gateways.0.name=Few"}); }),
              HasSubstr(R"(could be the group "few" or the gateway "Few")"));
  EXPECT_EQ(to("Zürich", {"gateways.0.name=ZÜRICH"}).terminal_groups.size(), 2U);
  EXPECT_EQ(to("SÃO PAULO", {}).terminal_groups.size(), 3U);
}

TEST(Matrix, WarnsOfAnUnusedColumnAndOfACityThatItsLinkHoldsBack) {
  EXPECT_THAT(with_matrix("from,to,rate_mbps,class\nTokyo,few,30,a\nTokyo,many,30,b\n").warnings,
              testing::ElementsAre(HasSubstr("\"class\""), HasSubstr("uplink of Tokyo")));
  EXPECT_THAT(
      with_matrix("from,to,rate_mbps,start_s,stop_s\nTokyo,few,30,0,90\nTokyo,many,30,90,99\n").warnings,
      testing::IsEmpty());
}

TEST(Matrix, ScaleMultipliesRateScale) {
  EXPECT_EQ(
      rows_of_matrix(with_matrix("from,to,rate_mbps\nfew,many,8\n", ", rate_scale = 3", {.scale = 0.5})),
      "few>many 12;");
}

TEST(Matrix, EachRowsFlowsJoinItsEndsAtItsRateAndTimes) {
  const Network network{with_matrix(
      "from,to,rate_mbps,start_s,stop_s\nTokyo,many,1,,\nwest,east,2,1,3\nmany,few,3,,\nfew,few,4,1,3\n"
      "gateway,few,5,2,\nfew,west,6,,\nParis,Paris,,,\nTOKYO,Paris,0,,\n",
      ", size = '125 B', stop = '9 s'")};
  const Demand demand{network};
  const auto place = [&](NodeId node) { return network.name(node).substr(0, network.name(node).find('/')); };
  std::map<std::string, std::pair<int, double>> sums;
  for (size_t number = 0; number < demand.flows().size(); ++number) {
    const Flow& flow = demand.flows()[number];
    const Traffic& traffic = network.scenario().traffic[flow.entry];
    EXPECT_NE(flow.from, flow.to);
    auto& [flows, bps] = sums[fmt::format(
        "{}: {}>{} {:g}-{:g}", demand.rows_of_flows()[number], place(flow.from), place(flow.to),
        to_seconds(traffic.start - RunTime{}), std::min(99.0, to_seconds(traffic.stop - RunTime{})))];
    ++flows;
    bps += flow.packets_per_s * 8 * mean_packet_bytes(traffic);
  }
  std::vector<std::string> rows;
  rows.reserve(sums.size());
  for (const auto& [row, sum] : sums)
    rows.push_back(fmt::format("{} {}x {:.3f}", row, sum.first, sum.second / 1e6));
  EXPECT_THAT(rows, testing::ElementsAre("0: Tokyo>many 0-9 40x 1.000", "1: west>east 1-3 1x 2.000",
                                         "2: many>few 0-9 40x 3.000", "3: few>few 1-3 3x 4.000",
                                         "4: east>few 2-9 3x 5.000", "5: few>west 0-9 3x 6.000",
                                         "8: few>many 0-99 3x 7.000"));
  EXPECT_EQ(network.scenario().terminal_groups.size(), 4U);
}

TEST(Matrix, SpansOfTimeThatDoNotOverlapNeedNoMoreRoomThanOne) {
  const auto needs = [](int spans) {
    std::string table = "from,to,rate_mbps,start_s,stop_s\n";
    for (int second = 0; second < spans; ++second)
      table += fmt::format("Tokyo,Paris,5000,{},{}\n", second, second + 1);
    const Network network{with_matrix(table)};
    const Demand demand{network};
    const Sources sources{network.scenario(), demand};
    double room = 0;
    for (const BirthChunk& chunk :
         cut_chunks(network, demand, sources, Blocks{network.scenario(), demand, sources}, 1))
      room += static_cast<double>(chunk.room);
    return std::pair{demand.packets_per_s(), room};
  };
  EXPECT_NEAR(needs(500).first, needs(1).first, 1);
  EXPECT_NEAR(needs(500).second, needs(1).second, 100);
}

}  // namespace
}  // namespace skein

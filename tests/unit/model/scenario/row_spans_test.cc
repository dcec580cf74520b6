#include "model/scenario/support.hh"

namespace skein {
namespace {

Scenario with_timed_rows(std::string_view key, const std::string& table, std::vector<std::string> sets = {}) {
  sets.push_back(fmt::format("{}=t.csv", key));
  const ScenarioBundle files{{"scenario.toml", kOneShell + "duration = '20 s'"}, {"t.csv", table}};
  return load_bundle(resolve_bundle(files, {.sets = std::move(sets)}).bundle);
}

TEST(RowSpans, TheEpochKeepsThemOrIsRefusedUnlessItWasStored) {
  using testing::HasSubstr;
  for (const auto& [key, table, epoch_ms, problem] :
       std::initializer_list<std::tuple<const char*, const char*, int, const char*>>{
           {"isl.links", "a,b,at_ms,until_ms\n1,0,5090,\n0,1,0,5010\n", 20,
            "t.csv:2: the gap before this row is for 80 ms, but would last 0 ms"},
           {"isl.links", "a,b,at_ms,until_ms\n0,1,100,250\n", 50,
            "t.csv:2: this row is for 150 ms, but would last 200 ms"},
           {"isl.links", "a,b,at_ms\n0,1,19950\n", 50,
            "t.csv:2: this row would start only once the run is over"},
           {"routing.weights", "time_ms,from,to,weight\n110,x,y,inf\n120,y,x,5\n190,x,y,\n", 20,
            "t.csv:2: this row is for 80 ms"},
           {"routing.next_hops", "time_ms,node,destination,next\n0,x,y,p\n0,x,y,q\n25,x,y,\n", 25,
            "t.csv:3: this row is for 25 ms"}}) {
    const auto load_with = std::bind_front(with_timed_rows, key, table);
    using Sets = std::vector<std::string>;
    EXPECT_EQ(load_with(Sets{}).time.epoch, std::chrono::milliseconds{epoch_ms}) << table;
    EXPECT_THAT(refusal_of([&] { load_with(Sets{"time.epoch=100ms"}); }), HasSubstr(problem));
    EXPECT_THAT(load_with(Sets{"time.epoch=100ms", "format=7"}).warnings,
                testing::Contains(HasSubstr(problem)));
  }
}

TEST(RowSpans, LongOnesNeedNoShorterEpoch) {
  EXPECT_EQ(with_timed_rows("isl.links", "a,b,at_ms,until_ms\n0,1,1001,4099\n0,1,4099,25001\n").time.epoch,
            std::chrono::milliseconds{100});
}

}  // namespace
}  // namespace skein

// Files of routes, links, fades and obstructions, as spreadsheets, scripts and downloads leave them.
#include "base/files.hh"
#include "model/scenario/link_table.hh"
#include "model/scenario/obstruction_map.hh"
#include "model/scenario/route_file.hh"
#include "model/scenario/support.hh"
#include "model/scenario/trace_table.hh"
#include "support/scratch_folder.hh"

namespace skein {
namespace {

using testing::HasSubstr;
using Cells = std::vector<std::vector<std::string>>;

std::string routes_read(const RouteFile& routes) {
  std::string text = fmt::to_string(fmt::join(routes.names, "|"));
  for (const RouteFile::Row& row : routes.rows)
    text += fmt::format("\n{} {} {}", row.time.count(), fmt::join(row.nodes, " "), row.value);
  return text;
}

std::string weights_read(InputFile file) { return routes_read(read_weights_file(file)); }
std::string hops_read(InputFile file) { return routes_read(read_next_hops_file(file)); }
std::string map_read(InputFile file) { return fmt::to_string(parse_obstruction_map(file).picture.side); }

std::string links_read(InputFile file) {
  const LinkTable links = parse_link_table(file, {});
  std::string text = fmt::to_string(fmt::join(links.names, "|"));
  for (const LinkTable::Row& row : links.rows)
    text += fmt::format("\n{} {} {} {} {}", row.a, row.b, to_ns(row.at), to_ns(row.until), row.rate_bps);
  return text;
}

std::string fade_read(InputFile file) {
  return fmt::to_string(parse_trace(file, {}, {}, {}).up.mean_share.value_or(0));
}

std::string saved_as(const Cells& rows, const char* separator, const char* ending, const char* start = "") {
  std::string text;
  for (const auto& row : rows) text += fmt::format("{}{}{}", start, fmt::join(row, separator), ending);
  return text;
}

std::vector<std::string> ways_to_save(const Cells& rows) {
  std::string with_decimal_commas = saved_as(rows, ";", "\r\n");
  std::ranges::replace(with_decimal_commas, '.', ',');
  Cells reversed = rows;
  for (auto& row : reversed) std::ranges::reverse(row);
  return {"\xEF\xBB\xBF" + saved_as(rows, R"(",")", "\"\r\n", "\""),
          "sep=;\r\n" + with_decimal_commas,
          saved_as(rows, "\t", "\r"),
          saved_as(rows, " , ", " \n\n", " "),
          "Our plan\n" + saved_as(rows, ",", ",,\n", ",") + ",,,\n",
          saved_as(reversed, ",", "\n")};
}

TEST(SavedFiles, ATableMeansTheSameHoweverItIsSaved) {
  const auto check = [](const auto& read, const Cells& rows) {
    const std::string clean = read({"f", saved_as(rows, ",", "\n")});
    for (const std::string& text : ways_to_save(rows)) EXPECT_EQ(read({"f", text}), clean) << text;
  };
  check(weights_read, {{"time_s", "from", "to", "weight"},
                       {"0.5", "s/0/0", "New York", "90.5"},
                       {"1", "s/0/0", "s/0/1", ""}});
  check(hops_read, {{"time_s", "node", "destination", "next", "share"},
                    {"0.5", "s/0/0", "b", "s/0/1", "0.75"},
                    {"1", "s/0/0", "b", "", ""}});
  check(links_read, {{"a", "b", "at_s", "until_s", "rate[Mbit/s]"}, {"s/0/0", "s/0/2", "0.5", "", "2.5"}});
  check(fade_read,
        {{"time_s", "up_rate (%)", "loss"}, {"0", "50.5", "0"}, {"1.5", "10", ""}, {"4", "100", ""}});
}

TEST(SavedFiles, ARefusalNamesTheCause) {
  const auto check = [](const auto& read, std::string_view text, const char* cause) {
    EXPECT_THAT(refusal_of([&] { read({"f", text}); }), HasSubstr(cause));
  };
  check(weights_read, "time_s,from,to,weight (km)\n0,a,b,9\n", "does not fit that column");
  check(links_read, "a;b;at\ns/0/0;s/0/2;0,5 s\n", "has a comma");
  check(links_read, "a b at_s until_s rate_mbps\ns/0/0 s/0/2 5  2\n", "spaces do not show which are missing");
  check(fade_read, "time_s;up_rate\n0;50,5%\n", "has a comma");
  check(fade_read, "time_s;up_rate\n0;50\u00a0%\n", "no-break space");
  check(map_read, "{\"numRows\": 3,\n\"snr\": [0, 1", "line 2");
  check(map_read, "\xFF\xD8\xFF\xE0", "JPEG");
}

TEST(SavedFiles, NoStepOfHypatiasIsPassedOverForItsName) {
  for (const char* name : {"fstate_100.txt.gz", "fstate_100.csv", "fstate_100 (1).txt"}) {
    const ScratchFolder folder;
    for (const char* each :
         {"fstate_0.txt", "fstate_0.txt~", "gsl_if_bandwidth_100.txt", "._fstate_7.txt", "a"})
      replace_file(folder.path() / each, "0,2,1,0,0\n");
    EXPECT_EQ(join_forwarding_state(folder.path(), 1000), "fstate_0.txt\n0,2,1,0,0\n\n");
    replace_file(folder.path() / name, "0,2,3,0,0\n");
    EXPECT_THAT(refusal_of([&] { join_forwarding_state(folder.path(), 1000); }),
                HasSubstr("rename it as fstate_100.txt"));
  }
}

}  // namespace
}  // namespace skein

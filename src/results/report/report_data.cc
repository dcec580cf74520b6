#include "results/report/report_data.hh"

#include <fmt/format.h>

#include <future>
#include <map>
#include <set>

#include "base/data_folder.hh"
#include "base/errors.hh"
#include "record/run_records.hh"
#include "results/merge/flows.hh"
#include "results/report/busiest.hh"
#include "results/report/handover_rows.hh"
#include "results/report/loss_bursts.hh"
#include "results/report/path_buckets.hh"
#include "results/report/result_table.hh"
#include "results/report/scenario_events.hh"
#include "results/verdict/summary.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;
using Ends = std::pair<std::string, std::string>;

constexpr size_t kMaxPairs = 1000, kMaxFlowRows = 200'000, kMaxEvents = 1000;
constexpr int64_t kMaxSteps = 3600, kPathsOfAPair = 60, kMaxPaths = 4000;

Ends ends_of(const ResultTable& table) { return {table.text("from"), table.text("to")}; }

// The busiest pairs that fit, each with its place in the report.
std::map<Ends, size_t> choose_pairs(const fs::path& folder, Json& data) {
  struct Size {
    int64_t packets = 0;
    size_t rows = 0;
  };
  std::map<Ends, Size> sizes;
  for (ResultTable flows(folder / "flows.csv", {"from", "to", "packets", "interval_ns"}); flows.next();) {
    Size& size = sizes[ends_of(flows)];
    size = {size.packets + flows.integer("packets"), size.rows + 1};
    data["interval_ns"] = flows.integer("interval_ns");
  }
  std::vector<std::pair<Ends, Size>> ranked(sizes.begin(), sizes.end());
  std::stable_sort(ranked.begin(), ranked.end(),
                   [](const auto& a, const auto& b) { return a.second.packets > b.second.packets; });
  std::map<Ends, size_t> chosen;
  size_t rows = 0;
  for (const auto& [ends, size] : ranked) {
    rows += size.rows;
    if (rows > kMaxFlowRows || chosen.size() == kMaxPairs) break;
    chosen.emplace(ends, chosen.size());
    data["pairs"].push_back({{"from", ends.first},
                             {"to", ends.second},
                             {"paths", Json::array()},
                             {"delays", Json::array()},
                             {"bursts", Json::array()},
                             {"bursts_left_out", 0}});
  }
  data["pairs_left_out"] = ranked.size() - chosen.size();
  return chosen;
}

void add_flows(const fs::path& folder, const std::map<Ends, size_t>& chosen, Json& pairs) {
  const std::vector<std::string_view> columns = {
      "from",       "to",       "time_ns",     "packets",       "delivered",
      "queue_full", "no_link",  "host_lost",   "arrived_bytes", "propagation_ns",
      "wait_ns",    "error_ns", "max_delay_ns"};
  const std::vector<std::string_view> later = {"jitter_ns", "handover", "no_route",
                                               "loss",      "expired",  "obstructed"};
  for (ResultTable flows(folder / "flows.csv", columns, later); flows.next();) {
    const auto pair = chosen.find(ends_of(flows));
    if (pair == chosen.end()) continue;
    for (const std::string_view column : std::span(columns).subspan(2))
      pairs[pair->second][column].push_back(flows.has(column) ? Json(flows.integer(column)) : Json());
    for (const std::string_view column : later)
      pairs[pair->second][column].push_back(flows.integer_or_zero(column));
  }
}

// Points of a delay and the share of packets that took no longer: one for each percent, and more in the tail.
Json distribution(const std::map<int64_t, int64_t>& counts) {
  int64_t total = 0, seen = 0, shown = 0;
  for (const auto& [delay, count] : counts) total += count;
  Json points = Json::array();
  for (const auto& [delay, count] : counts) {
    seen += count;
    if (!points.empty() && seen - shown < std::min(total / 100, (total - shown) / 3)) continue;
    points.push_back({delay, static_cast<double>(seen) / static_cast<double>(total)});
    shown = seen;
  }
  return points;
}

void add_delays(const fs::path& folder, const std::map<Ends, size_t>& chosen, Json& pairs) {
  if (!fs::exists(folder / "delays.csv")) return;  // 0.1.0 wrote none.
  std::map<size_t, std::map<int64_t, int64_t>> counts;
  for (ResultTable table(folder / "delays.csv", {"from", "to", "delay_ns", "packets"}); table.next();) {
    if (const auto pair = chosen.find(ends_of(table)); pair != chosen.end())
      counts[pair->second][table.integer("delay_ns")] += table.integer("packets");
  }
  for (const auto& [pair, bins] : counts) pairs[pair]["delays"] = distribution(bins);
}

void add_bursts(const fs::path& folder, const Json& real, const std::map<Ends, size_t>& chosen, Json& pairs) {
  if (!fs::exists(folder / "packets.csv")) return;  // The largest file, and so the first to be deleted.
  std::vector<std::string_view> fates = {"queue_full", "no_link", "host_lost"};
  std::erase_if(fates, [&](std::string_view fate) { return real.at(std::string(fate)) == 0; });
  for (const auto& [ends, bursts] : loss_bursts(folder, fates)) {
    if (!chosen.contains(ends)) continue;
    Json& pair = pairs[chosen.at(ends)];
    pair["bursts_left_out"] = bursts.total - bursts.largest.size();
    for (const LossBurst& burst : bursts.largest)
      pair["bursts"].push_back({{"cause", burst.cause},
                                {"packets", burst.packets},
                                {"first_id", burst.first_id},
                                {"first_ns", burst.first_ns},
                                {"last_ns", burst.last_ns}});
  }
}

// For each end of a chosen pair, its links' greatest backlogs in each interval that had any.
Json backlogs(const fs::path& folder, const std::map<Ends, size_t>& chosen, int64_t interval_ns) {
  std::set<std::string> wanted;
  for (const auto& [ends, place] : chosen) wanted.insert({ends.first, ends.second});
  std::map<std::string, std::map<int64_t, std::pair<int64_t, int64_t>>> greatest;
  for (ResultTable table(folder / "links.csv", {"time_ns", "endpoint", "up_queue_ns", "down_queue_ns"});
       table.next();) {
    const int64_t up = table.integer_or_zero("up_queue_ns"), down = table.integer_or_zero("down_queue_ns");
    if ((up == 0 && down == 0) || !wanted.contains(table.text("endpoint"))) continue;
    auto& most = greatest[table.text("endpoint")][table.integer("time_ns") / interval_ns];
    most = {std::max(most.first, up), std::max(most.second, down)};
  }
  Json listed = Json::array();
  for (const auto& [endpoint, intervals] : greatest) {
    Json rows = Json::array();
    for (const auto& [number, most] : intervals) rows.push_back({number, most.first, most.second});
    listed.push_back(Json::array({endpoint, rows}));
  }
  return listed;
}

// The plots mark all that the run reached, and a table lists the first.
void add_events(const fs::path& folder, Json& data) {
  std::vector<DescribedEvent> events = events_of_result(folder);
  const RunTime end = run_time(data.at("summary").at("time_ns").get<int64_t>());
  std::erase_if(events, [&](const DescribedEvent& event) { return event.at > end; });
  Json listed = Json::array();
  std::set<int64_t> edges;
  for (const DescribedEvent& event : events) {
    edges.insert(to_ns(event.at));
    if (event.until != kNever) edges.insert(to_ns(event.until));
    if (listed.size() == kMaxEvents) continue;
    listed.push_back({{"at_ns", to_ns(event.at)},
                      {"until_ns", event.until == kNever ? Json() : Json(to_ns(event.until))},
                      {"text", event.text}});
  }
  data.update(
      {{"events", listed}, {"events_left_out", events.size() - listed.size()}, {"event_edges", edges}});
}

void add_paths(const fs::path& folder, const std::map<Ends, size_t>& chosen, int64_t run_ns, Json& pairs) {
  if (chosen.empty()) return;
  const int64_t spacing =
      1 + run_ns / std::min(kPathsOfAPair, kMaxPaths / static_cast<int64_t>(chosen.size()));
  Json* nodes = nullptr;
  for (ResultTable table(folder / "paths.csv", {"time_ns", "from", "to", "hop", "node", "lat", "lon"});
       table.next();) {
    if (table.integer("hop") == 0) {
      nodes = nullptr;
      const auto pair = chosen.find(ends_of(table));
      if (pair == chosen.end()) continue;
      Json& paths = pairs[pair->second]["paths"];
      const int64_t time = table.integer("time_ns");
      if (!paths.empty() && paths.back()["time_ns"].get<int64_t>() / spacing == time / spacing) continue;
      nodes = &paths.emplace_back(Json{{"time_ns", time}})["nodes"];
    }
    if (nodes != nullptr) nodes->push_back({table.number("lon"), table.number("lat"), table.text("node")});
  }
}

// With `kept`, the outages on a satellite that was kept, which are no handovers.
Json handovers(const fs::path& folder, bool kept) {
  std::map<std::string, std::vector<int64_t>> times;
  for_each_handover(folder, [&](const ResultTable& table) {
    if ((table.text("from") == table.text("to")) == kept)
      times[table.text("endpoint")].push_back(table.integer("time_ns"));
  });
  Json listed = Json::array();
  for (const auto& [endpoint, each] : times) listed.push_back(Json::array({endpoint, each}));
  return listed;
}

Json host_seconds(const fs::path& folder, const Json& hosts, int64_t step_s) {
  const std::vector<std::string_view> columns = {"second",  "host",     "delivered",
                                                 "dropped", "releases", "late"};
  std::map<std::string, Json> by_name;
  for (ResultTable table(folder / "seconds.csv", columns); table.next();) {
    const int64_t step = std::clamp<int64_t>(table.integer("second") / step_s, 0, kMaxSteps);
    for (const std::string_view column : std::span(columns).subspan(2)) {
      Json& sum = by_name[table.text("host")][column][static_cast<size_t>(step)];
      sum = (sum.is_null() ? 0 : sum.get<int64_t>()) + table.integer(column);
    }
  }
  Json listed = Json::array();
  for (const Json& host : hosts) {
    const auto found = by_name.find(host.at("name"));
    if (found != by_name.end()) listed.emplace_back(std::move(found->second))["name"] = found->first;
  }
  return listed;
}

// The least in each step, in milliseconds. Empty unless the run had a lead and kept time.
Json lead_left(const fs::path& folder, const Json& summary, int64_t step_s) {
  Json steps = Json::array();
  if (!summary.value("background", Json::object()).contains("lead_ns")) return steps;
  for (ResultTable table(folder / "waits.csv", {"second"}, {"lead_left_ns"}); table.next();) {
    if (!table.has("lead_left_ns")) continue;
    const double left = table.number("lead_left_ns") / 1e6;
    Json& least =
        steps[static_cast<size_t>(std::clamp<int64_t>(table.integer("second") / step_s, 0, kMaxSteps))];
    least = least.is_null() ? left : std::min(least.get<double>(), left);
  }
  return steps;
}

Json places(const fs::path& folder) {
  Json listed = Json::array();
  for (ResultTable table(folder / "places.csv", {"node", "kind", "lat", "lon"}); table.next();)
    listed.push_back({{"node", table.text("node")},
                      {"kind", table.text("kind")},
                      {"lat", table.number("lat")},
                      {"lon", table.number("lon")}});
  return listed;
}

// The library parses any depth, but recurses to copy or print it.
bool is_nested_within(const Json& value, int levels) {
  if (!value.is_structured()) return true;
  const auto fits = [&](const Json& part) { return is_nested_within(part, levels - 1); };
  return levels > 0 && std::all_of(value.begin(), value.end(), fits);
}

}  // namespace

Json read_summary(const fs::path& folder) {
  const fs::path path = folder / "summary.json";
  if (!fs::exists(path))
    throw InputError(
        fmt::format("{} has no summary.json; name a folder that `skein run --out` or `skein fetch` wrote",
                    folder.string()));
  constexpr size_t kLongestSummary = size_t{64} << 20;
  constexpr int kDeepestSummary = 32;
  Json summary = Json::parse(read_data_file(folder, path.filename(), kLongestSummary), nullptr, false);
  if (!summary.is_object() || !is_nested_within(summary, kDeepestSummary) ||
      summary["format"] != kResultFormat)
    throw InputError(fmt::format("{} is damaged or not of format {}; fetch the result again", path.string(),
                                 kResultFormat));
  return summary;
}

std::string release_of(const Json& summary) {
  const std::string version = summary.at("version");
  const uint32_t format = summary.value("part_format", 1U);
  return version != SKEIN_VERSION || format == kPartFormat
             ? version
             : fmt::format("{} (part format {})", version, format);
}

uint64_t expired_left_out(const Json& summary) {
  return flows_lack_expired(summary.value("part_format", 1U))
             ? summary.at("real").value("expired", uint64_t{0})
             : 0;
}

Json report_data(const fs::path& folder) {
  const Json summary = read_summary(folder);
  const auto run_ns = std::max<int64_t>(0, summary.at("time_ns").get<int64_t>());
  const int64_t step_s = 1 + run_ns / std::nano::den / kMaxSteps;
  // Several tables have millions of rows in a long run, so each is read on a thread of its own.
  std::future<Json> links = std::async(std::launch::async, [&] { return busiest_links(folder); });
  Json data = {{"summary", summary},
               {"pairs", Json::array()},
               {"handovers", handovers(folder, false)},
               {"outages", handovers(folder, true)},
               {"expired_left_out", expired_left_out(summary)},
               {"step_s", step_s},
               {"seconds", host_seconds(folder, summary.at("hosts"), step_s)},
               {"lead_left_ms", lead_left(folder, summary, step_s)},
               {"busiest", busiest_nodes(folder, summary.at("nodes").at("satellites"))},
               {"places", places(folder)}};
  add_events(folder, data);
  const std::map<Ends, size_t> chosen = choose_pairs(folder, data);
  if (!chosen.empty()) {
    const int64_t interval_ns = std::max<int64_t>(1, data["interval_ns"]);
    const int64_t epoch_ns = epoch_of_result(folder).count();
    const int64_t queue_interval_ns = (1 + (interval_ns - 1) / epoch_ns) * epoch_ns;
    data["queue_interval_ns"] = queue_interval_ns;
    std::array<Json, 3> more_of_pairs;
    const auto aside = [](auto read) { return std::async(std::launch::async, read); };
    std::array readers{aside([&] { add_flows(folder, chosen, more_of_pairs[0]); }),
                       aside([&] { add_delays(folder, chosen, more_of_pairs[1]); }),
                       aside([&] { add_paths(folder, chosen, run_ns, more_of_pairs[2]); })};
    std::future<Json> queues = aside([&] { return backlogs(folder, chosen, queue_interval_ns); });
    add_bursts(folder, summary.at("real"), chosen, data["pairs"]);
    for (size_t reader = 0; reader < readers.size(); ++reader) {
      readers[reader].get();
      for (size_t pair = 0; pair < more_of_pairs[reader].size(); ++pair) {
        for (const auto& item : more_of_pairs[reader][pair].items())
          data["pairs"][pair][item.key()] = std::move(item.value());
      }
    }
    add_path_buckets(folder, chosen, queue_interval_ns, data["pairs"]);
    data["backlogs"] = queues.get();
  }
  data["busiest_links"] = links.get();
  return data;
}

}  // namespace skein

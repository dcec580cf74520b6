#include "results/report/busiest.hh"

#include <map>

#include "results/report/result_table.hh"

namespace skein {
namespace {

constexpr size_t kBusiestListed = 8;

class Ranking {
 public:
  void add(int64_t load, nlohmann::json row) {
    if (load > 0) rows_.emplace(load, std::move(row));
    if (rows_.size() > kBusiestListed) rows_.erase(std::prev(rows_.end()));
  }
  void append_to(nlohmann::json& list) const {
    for (const auto& [load, row] : rows_) list.push_back(row);
  }

 private:
  std::multimap<int64_t, nlohmann::json, std::greater<>> rows_;
};

using NamePair = std::pair<std::string, std::string>;
using LinkBytes = std::map<NamePair, int64_t>;
// A pair's paths by time, each as its links' entries in a LinkBytes.
using SampledPaths = std::map<int64_t, std::vector<int64_t*>>;

std::map<NamePair, SampledPaths> read_sampled_paths(const std::filesystem::path& folder, LinkBytes& links) {
  std::map<NamePair, SampledPaths> paths;
  std::string before;
  for (ResultTable table(folder / "paths.csv", {"time_ns", "from", "to", "hop", "node"}); table.next();) {
    const NamePair pair(table.text("from"), table.text("to"));
    const NamePair link(std::exchange(before, table.text("node")), table.text("node"));
    std::vector<int64_t*>& path = paths[pair][table.integer("time_ns")];
    if (table.integer("hop") == 0) path.clear();
    if (table.integer("hop") > 1 && link.second != pair.second) path.push_back(&links[link]);
  }
  return paths;
}

}  // namespace

nlohmann::json busiest_nodes(const std::filesystem::path& folder, size_t satellites) {
  const std::vector<std::string_view> columns = {"node", "packets", "bytes", "queue_full", "no_link"};
  Ranking of_satellites, of_gateways;
  size_t number = 0;
  for (ResultTable table(folder / "nodes.csv", columns); table.next(); ++number) {
    const bool is_satellite = number < satellites;
    nlohmann::json node = {{"node", table.text("node")}, {"kind", is_satellite ? "satellite" : "gateway"}};
    for (const std::string_view column : std::span(columns).subspan(1)) node[column] = table.integer(column);
    (is_satellite ? of_satellites : of_gateways).add(table.integer("packets"), std::move(node));
  }
  nlohmann::json listed = nlohmann::json::array();
  of_satellites.append_to(listed);
  of_gateways.append_to(listed);
  return listed;
}

nlohmann::json busiest_links(const std::filesystem::path& folder) {
  LinkBytes links;
  const std::map<NamePair, SampledPaths> paths = read_sampled_paths(folder, links);
  for (ResultTable flows(folder / "flows.csv", {"time_ns", "from", "to", "arrived_bytes"}); flows.next();) {
    const auto pair = paths.find({flows.text("from"), flows.text("to")});
    if (pair == paths.end()) continue;
    const auto later = pair->second.upper_bound(flows.integer("time_ns"));
    for (int64_t* const bytes : (later == pair->second.begin() ? later : std::prev(later))->second)
      *bytes += flows.integer("arrived_bytes");
  }
  Ranking ranking;
  for (const auto& [link, bytes] : links)
    ranking.add(bytes, {{"from", link.first}, {"to", link.second}, {"bytes", bytes}});
  nlohmann::json listed = nlohmann::json::array();
  ranking.append_to(listed);
  return listed;
}

}  // namespace skein

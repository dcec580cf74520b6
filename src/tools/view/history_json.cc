#include <cmath>

#include "results/verdict/names.hh"
#include "tools/view/history.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::json;

constexpr size_t kHotSpots = 120, kLeastOfAKind = 8;
// Long enough for a ping's next packet.
constexpr Nanos kDelayLasts = 2s;

Json nullable(std::optional<Nanos> span) { return span ? Json(span->count()) : Json(); }

}  // namespace

Json LiveHistory::columns(Ends ends, const Rows& rows) const {
  Json pair = {{"from", node_name(header_, ends.first)}, {"to", node_name(header_, ends.second)}};
  const auto column = [&](const char* name, const auto& cell) {
    Json& cells = pair[name] = Json::array();
    for (const auto& [time, sums] : rows)
      if (time < complete_) cells.push_back(cell(time, sums));
  };
  column("time_ns", [](RunTime time, const FlowSums&) { return to_ns(time); });
  column("packets", [](RunTime, const FlowSums& sums) { return sums.fates.offered; });
  column("delivered", [](RunTime, const FlowSums& sums) { return sums.fates.delivered; });
  column("queue_full", [](RunTime, const FlowSums& sums) { return sums.fates.queue_full; });
  column("no_link", [](RunTime, const FlowSums& sums) { return sums.fates.no_link; });
  column("host_lost", [](RunTime, const FlowSums& sums) { return sums.fates.host_lost; });
  column("arrived_bytes", [](RunTime, const FlowSums& sums) { return sums.arrived_bytes; });
  column("propagation_ns",
         [](RunTime, const FlowSums& sums) { return nullable(sums.mean(sums.propagation)); });
  column("wait_ns", [](RunTime, const FlowSums& sums) { return nullable(sums.mean(sums.wait)); });
  column("error_ns", [](RunTime, const FlowSums& sums) { return nullable(sums.mean(sums.error)); });
  column("max_delay_ns", [](RunTime, const FlowSums& sums) { return nullable(sums.worst()); });
  column("jitter_ns", [](RunTime, const FlowSums& sums) { return nullable(sums.mean(sums.jitter)); });
  column("handover", [](RunTime, const FlowSums& sums) { return sums.handover; });
  column("no_route", [](RunTime, const FlowSums& sums) { return sums.no_route; });
  column("loss", [](RunTime, const FlowSums& sums) { return sums.loss; });
  column("obstructed", [](RunTime, const FlowSums& sums) { return sums.obstructed; });
  column("expired", [](RunTime, const FlowSums& sums) { return sums.expired; });
  return pair;
}

Json LiveHistory::link_news(NodeId end) const {
  const auto change = [&](RunTime time, NodeId from, NodeId to) -> Json {
    const auto name = [&](NodeId node) { return node == kNoNode ? Json() : Json(node_name(header_, node)); };
    return {{"time_ns", to_ns(time)}, {"from", name(from)}, {"to", name(to)}};
  };
  Json news = {{"last", nullptr}, {"next", nullptr}};
  if (const auto found = last_changes_.find(end); found != last_changes_.end()) {
    const Handover& last = found->second;
    (news["last"] = change(last.time, last.from, last.to))["outage_ns"] = last.outage.count();
  }
  if (const auto next = planned_.lower_bound({end, now_}); next != planned_.end() && next->first.first == end)
    news["next"] = change(next->second.at, next->second.from, next->second.to);
  return news;
}

Json LiveHistory::pairs_json() const {
  std::map<Ends, const PathSample*> latest;
  for (const HostHistory& host : hosts_) {
    if (is_lost(host)) continue;
    for (const PathSample& path : host.paths) {
      if (path.nodes.empty() || std::min(now_, end_) - path.time > kPathsLast) continue;
      const PathSample*& known = latest[{path.nodes.front(), path.nodes.back()}];
      if (known == nullptr || known->time < path.time) known = &path;
    }
  }
  const Nanos heard = std::min(complete_, end_).time_since_epoch();
  const RunTime second_end{heard - heard % kLiveInterval};
  const Nanos span = std::clamp<Nanos>(second_end.time_since_epoch(), kLiveInterval, 1s);
  Json listed = Json::array();
  for (const auto& [ends, pair] : pairs_) {
    FlowSums minute, second;
    std::optional<Nanos> delay;
    bool has_arrivals = false;
    const Rows rows = known_rows(ends);
    if (rows.empty()) continue;
    for (const auto& [time, sums] : rows) {
      minute += sums;
      if (time >= second_end) continue;
      if (time >= second_end - 1s) second += sums;
      // A row has the bytes that arrived in it, but the delays of the packets that were sent in it.
      has_arrivals |=
          time >= second_end - kDelayLasts && (sums.arrived_bytes > 0 || sums.fates.delivered > 0);
      if (sums.fates.delivered > 0) delay = sums.mean(sums.propagation + sums.wait + sums.error);
    }
    Json& json = listed.emplace_back(columns(ends, {{since_, minute}}));
    json["delay_ns"] = nullable(has_arrivals ? delay : std::nullopt);
    json["rate_bps"] = std::llround(8 * static_cast<double>(second.arrived_bytes) / to_seconds(span));
    json["news"] = {link_news(ends.first), link_news(ends.second)};
    json["ends"] = {index_of(ends.first), index_of(ends.second)};
    json["route"] = latest.contains(ends) ? Json(latest[ends]->nodes) : Json::array();
  }
  return listed;
}

Json LiveHistory::seconds_json() const {
  Json listed = Json::array();
  for (size_t host = 0; host < hosts_.size(); ++host) {
    const std::map<RunTime, HostSecond>& seconds = hosts_[host].seconds;
    Json& json = listed.emplace_back(Json{{"name", header_.hosts[host]}});
    const auto column = [&](const char* name, uint64_t HostSecond::*count) {
      Json& cells = json[name] = Json::array();
      for (RunTime start = since_; start + 1s <= complete_; start += 1s) {
        const auto before = seconds.find(start), after = seconds.find(start + 1s);
        const bool known = before != seconds.end() && after != seconds.end();
        cells.push_back(known ? Json(after->second.*count - before->second.*count) : Json());
      }
    };
    column("delivered", &HostSecond::delivered);
    column("dropped", &HostSecond::dropped);
    column("releases", &HostSecond::releases);
    column("late", &HostSecond::late);
  }
  return listed;
}

Json LiveHistory::traffic() const {
  Json busiest = Json::array();
  size_t satellites = 0, gateways = 0;
  for (const NodeRates& node : busiest_nodes(SIZE_MAX)) {
    const bool is_satellite = index_of(node.node) < header_.satellites;
    if (++(is_satellite ? satellites : gateways) > kLeastOfAKind && busiest.size() >= kHotSpots) continue;
    busiest.push_back({{"id", index_of(node.node)},
                       {"node", node_name(header_, node.node)},
                       {"kind", is_satellite ? "satellite" : "gateway"},
                       {"packets", std::lround(node.packets)},
                       {"bytes", std::lround(node.bytes)},
                       {"queue_full", std::lround(node.queue_full)},
                       {"no_link", std::lround(node.no_link)}});
  }
  Json links = Json::array();
  for (const LiveLink& link : fullest_links())
    links.push_back({index_of(link.from), index_of(link.to), link.millionths / 10'000, link.drops});
  return {{"since_ns", to_ns(since_)},
          {"until_ns", to_ns(complete_)},
          {"pairs", pairs_json()},
          {"pairs_left_out", last_left_out_ >= since_},
          {"seconds", seconds_json()},
          {"busiest", busiest},
          {"links", links}};
}

Json LiveHistory::pair_detail(Ends ends) const {
  const auto times_at_ends = [&](bool kept) {
    Json listed = Json::array();
    for (const NodeId end : {ends.first, ends.second}) {
      std::vector<int64_t> times;
      for (const Handover& handover : handovers_) {
        if (endpoint_node(header_, handover.endpoint) == end && (handover.from == handover.to) == kept)
          times.push_back(to_ns(handover.time));
      }
      listed.push_back(Json::array({node_name(header_, end), times}));
    }
    return listed;
  };
  return {{"since_ns", to_ns(since_)},
          {"until_ns", to_ns(complete_)},
          {"interval_ns", kLiveInterval.count()},
          {"handovers", times_at_ends(false)},
          {"outages", times_at_ends(true)},
          {"pair", columns(ends, known_rows(ends))}};
}

Json LiveHistory::all_pair_details() const {
  Json details = Json::array();
  for (const auto& [ends, pair] : pairs_) details.push_back(pair_detail(ends));
  return details;
}

}  // namespace skein

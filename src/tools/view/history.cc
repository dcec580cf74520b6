#include "tools/view/history.hh"

#include <algorithm>

#include "model/topology/fleets.hh"
#include "results/verdict/names.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kWindow = 60s;
// Older than this, a host's rates say nothing of the present: it is lost or stalled. An offline run
// covers any amount of run time between two reports, so the rates also last for a few of their own intervals.
constexpr Nanos kRatesLast = 3s;
constexpr int kIntervalsRatesLast = 4;

}  // namespace

LiveHistory::LiveHistory(RunHeader header) : header_(std::move(header)), hosts_(header_.hosts.size()) {}

void LiveHistory::add(HostId host, Live live) {
  HostHistory& history = hosts_.at(index_of(host));
  // A host forgets its oldest rows, and keeps them only roughly in order.
  const uint64_t unread = live.bookmark.flows - std::min(live.bookmark.flows, history.flows_read);
  history.flows_read = live.bookmark.flows;
  history.is_done = live.is_last;
  if (!live.flows.empty() && live.flows.size() < unread) {
    history.flows_from = live.flows.front().time + 1s;
  } else if (history.flows_from == kNever) {
    history.flows_from = RunTime{};
  }
  for (const FlowRow& row : live.flows) add_flow(row);
  count_known_rows();
  handovers_.insert(handovers_.end(), live.handovers.begin(), live.handovers.end());
  for (const Handover& handover : live.handovers) {
    if (handover.from != handover.to) add_link_change(handover);
  }
  for (const Notice& notice : live.notices) add_notice(notice);
  for (const HostSecond& second : live.seconds) history.seconds[second.time] = second;
  if (!live.seconds.empty()) history.last_second = live.seconds.back().time;
  // A view that opens after the end has to take a later sample.
  if (now_ <= end_ || history.paths_time == RunTime{} || end_ - history.paths_time > kPathsLast) {
    history.paths_time = live.paths_time;
    history.paths = std::move(live.paths);
    history.endpoints_down = std::move(live.endpoints_down);
    history.without_satellite = std::move(live.without_satellite);
  }
  if (live.nodes_time > history.nodes_time && live.nodes_time <= end_) {
    add_nodes(history, live.nodes_time, live.nodes);
    history.links = std::move(live.links);
  }
}

void LiveHistory::add_notice(const Notice& notice) {
  const std::pair key(endpoint_node(header_, notice.endpoint), notice.at);
  if (notice.kind == Notice::Kind::kPlanned) {
    planned_[key] = notice;
  } else {
    planned_.erase(key);
  }
  // The loss of a link is no handover, and nor is its return.
  if (notice.kind == Notice::Kind::kDone && (notice.from == kNoNode) != (notice.to == kNoNode))
    add_link_change({notice.at, notice.endpoint, notice.from, notice.to, notice.due - notice.at});
}

void LiveHistory::add_link_change(const Handover& change) {
  if (change.time > end_) return;
  Handover& last = last_changes_[endpoint_node(header_, change.endpoint)];
  if (change.time >= last.time) last = change;
}

// A packet that finds no endpoint of its fleet ends on its sender's host.
const LiveHistory::HostHistory& LiveHistory::receivers_host(Ends ends) const {
  const NodeId end = is_fleet(ends.second) ? ends.first : ends.second;
  return hosts_.at(index_of(header_.host_of_endpoint.at(endpoint_index(header_, end))));
}

// Only the receiver's host knows of a pair's deliveries. Without its rows, the others' would read as total
// loss.
RunTime LiveHistory::known_from(Ends ends) const {
  const HostHistory& host = receivers_host(ends);
  return std::min(host.flows_from, host.down_at);
}

// A packet that was sent before this time and has no fate will get none: it went with a host.
RunTime LiveHistory::vanished_before(Ends ends) const {
  const auto is_down = [](const HostHistory& host) { return host.down_at != kNever; };
  if (std::ranges::any_of(hosts_, is_down) &&
      std::ranges::all_of(hosts_, [&](const HostHistory& host) { return host.is_done || is_down(host); }))
    return kNever;
  const HostHistory& host = receivers_host(ends);
  return is_down(host) ? host.down_at : RunTime::min();
}

// Drops are known sooner than deliveries, so a row's packets are all that were sent, with a fate or without.
LiveHistory::Rows LiveHistory::known_rows(Ends ends) const {
  const Rows& all = pairs_.at(ends).rows;
  Rows rows(all.lower_bound(known_from(ends)), all.end());
  const RunTime vanished = vanished_before(ends);
  for (auto& [time, sums] : rows) {
    if (sums.entered <= sums.fates.offered) continue;
    if (time < vanished) sums.fates.host_lost += sums.entered - sums.fates.offered;
    sums.fates.offered = sums.entered;
  }
  return rows;
}

void LiveHistory::count_known_rows() {
  for (auto& [ends, pair] : pairs_) {
    for (auto row = pair.uncounted.lower_bound(known_from(ends)); row != pair.uncounted.end();
         row = pair.uncounted.erase(row))
      pair.total += row->second;
  }
}

void LiveHistory::note_down(HostId host, RunTime time) {
  hosts_.at(index_of(host)).down_at = time;
  count_known_rows();
}

void LiveHistory::add_flow(const FlowRow& row) {
  if (row.time < since_ || !is_endpoint(header_, row.from) ||
      !(is_endpoint(header_, row.to) || is_fleet(row.to)))
    return;
  if (pairs_.size() == kMaxLivePairs && !pairs_.contains({row.from, row.to})) {
    last_left_out_ = row.time;
    return;
  }
  Pair& pair = pairs_[{row.from, row.to}];
  if (const auto quiet = quiet_totals_.extract({row.from, row.to})) pair.total = quiet.mapped();
  pair.uncounted[row.time] += row.sums;
  pair.rows[row.time] += row.sums;
}

void LiveHistory::add_nodes(HostHistory& host, RunTime time, const std::vector<NodeTotals>& nodes) const {
  const bool follows_one = !host.nodes.empty();
  host.nodes_interval = time - std::exchange(host.nodes_time, time);
  const double seconds = to_seconds(host.nodes_interval);
  const auto rate = [&](uint64_t now, uint64_t before) {
    return static_cast<double>(now - before) / seconds;
  };
  host.nodes.resize(header_.satellites + header_.gateways);
  host.rates.clear();
  for (const NodeTotals& node : nodes) {
    const NodeTotals before = std::exchange(host.nodes.at(index_of(node.node)), node);
    if (!follows_one) continue;
    host.rates.push_back({node.node, rate(node.packets, before.packets), rate(node.bytes, before.bytes),
                          rate(node.queue_full, before.queue_full), rate(node.no_link, before.no_link)});
  }
}

void LiveHistory::move_to(RunTime now, RunTime complete) {
  // Offline, the summary may be more than the whole window ahead of the hosts' last reports.
  if (header_.offline) {
    now = std::min(now, std::ranges::max_element(hosts_, {}, &HostHistory::last_second)->last_second);
    complete = std::min(complete, now);
  }
  now_ = now;
  complete_ = complete;
  const RunTime since{
      std::chrono::floor<std::chrono::seconds>(std::min(now, end_).time_since_epoch() - kWindow)};
  if (since <= since_) return;
  since_ = since;
  const auto forget = [&](auto& by_time) { by_time.erase(by_time.begin(), by_time.lower_bound(since_)); };
  for (HostHistory& host : hosts_) forget(host.seconds);
  for (auto& [ends, pair] : pairs_) {
    forget(pair.rows);
    forget(pair.uncounted);
    if (pair.rows.empty()) quiet_totals_[ends] = pair.total;
  }
  std::erase_if(pairs_, [](const auto& each) { return each.second.rows.empty(); });
  std::erase_if(planned_, [&](const auto& each) { return each.second.at < since_; });
  std::erase_if(handovers_, [&](const Handover& handover) { return handover.time < since_; });
}

std::vector<std::string> LiveHistory::latest_names(std::vector<NodeId> HostHistory::*list) const {
  const HostHistory* latest = nullptr;
  for (const HostHistory& host : hosts_)
    if (!is_lost(host) && (latest == nullptr || host.paths_time > latest->paths_time)) latest = &host;
  std::vector<std::string> names;
  if (latest == nullptr) return names;
  for (const NodeId endpoint : latest->*list) names.emplace_back(node_name(header_, endpoint));
  return names;
}

bool LiveHistory::has_fresh_rates(const HostHistory& host) const {
  const Nanos lasts =
      header_.offline ? std::max(kRatesLast, kIntervalsRatesLast * host.nodes_interval) : kRatesLast;
  return std::min(now_, end_) - host.nodes_time <= lasts;
}

std::vector<LiveLink> LiveHistory::fullest_links() const {
  std::vector<LiveLink> links;
  for (const HostHistory& host : hosts_) {
    if (has_fresh_rates(host)) links.insert(links.end(), host.links.begin(), host.links.end());
  }
  keep_fullest(links);
  return links;
}

std::vector<LiveHistory::NodeRates> LiveHistory::busiest_nodes(size_t count) const {
  std::vector<NodeRates> nodes(header_.satellites + header_.gateways);
  for (const HostHistory& host : hosts_) {
    if (!has_fresh_rates(host)) continue;
    for (const NodeRates& more : host.rates) {
      NodeRates& sum = nodes[index_of(more.node)];
      sum = {more.node, sum.packets + more.packets, sum.bytes + more.bytes, sum.queue_full + more.queue_full,
             sum.no_link + more.no_link};
    }
  }
  std::erase_if(nodes, [](const NodeRates& node) { return node.packets == 0; });
  const auto last = nodes.begin() + static_cast<ptrdiff_t>(std::min(count, nodes.size()));
  std::partial_sort(nodes.begin(), last, nodes.end(),
                    [](const NodeRates& a, const NodeRates& b) { return a.packets > b.packets; });
  return {nodes.begin(), last};
}

}  // namespace skein

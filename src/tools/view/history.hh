#pragma once

#include <deque>
#include <map>
#include <nlohmann/json.hpp>

#include "cluster/protocol/live.hh"

namespace skein {

// The last minute of a run, put together from what each host says of its own share.
class LiveHistory {
 public:
  using Ends = std::pair<NodeId, NodeId>;
  using Rows = std::map<RunTime, FlowSums>;
  struct Pair {
    FlowSums total;  // Since its receiver's host is known.
    Rows rows, uncounted;
  };
  // Each a second.
  struct NodeRates {
    NodeId node{};
    double packets = 0, bytes = 0, queue_full = 0, no_link = 0;
  };

  explicit LiveHistory(RunHeader header);

  void add(HostId host, Live live);
  // No packet that was sent from this time on has ended on that host.
  void note_down(HostId host, RunTime time);
  // Forgets what is a minute older than `now` or the run's end. Plots end at `complete`, up to which every
  // host has reported.
  void move_to(RunTime now, RunTime complete);
  // Rates, paths and links are of the time before the run's end or a stop. After that, its traffic only
  // drains.
  void end_at(RunTime time) { end_ = time; }

  const RunHeader& header() const { return header_; }
  const std::map<Ends, Pair>& pairs() const { return pairs_; }
  std::vector<NodeRates> busiest_nodes(size_t count) const;
  std::vector<LiveLink> fullest_links() const;
  // By events, and not with their host.
  std::vector<std::string> endpoints_down() const { return latest_names(&HostHistory::endpoints_down); }
  // Servers and ground links too.
  std::vector<std::string> without_satellite() const { return latest_names(&HostHistory::without_satellite); }

  // Traffic, PairDetail and a list of every PairDetail, in web/live.d.ts.
  nlohmann::json traffic() const;
  nlohmann::json pair_detail(Ends ends) const;
  nlohmann::json all_pair_details() const;

 private:
  // A host that stalls leaves its last paths behind.
  static constexpr Nanos kPathsLast = std::chrono::seconds{2};

  struct HostHistory {
    std::map<RunTime, HostSecond> seconds{{RunTime{}, {}}};
    RunTime last_second{};
    RunTime flows_from = kNever, down_at = kNever;  // It has told of all that was sent from the first on.
    uint64_t flows_read = 0;
    bool is_done = false;
    RunTime paths_time{};
    std::vector<PathSample> paths;
    std::vector<NodeId> endpoints_down, without_satellite;
    RunTime nodes_time{};
    Nanos nodes_interval{0};  // Between its last two samples.
    std::vector<NodeTotals> nodes;
    std::vector<NodeRates> rates;
    std::vector<LiveLink> links;
  };

  void add_notice(const Notice& notice);
  void add_link_change(const Handover& change);
  bool is_lost(const HostHistory& host) const { return host.down_at <= std::min(now_, end_); }
  std::vector<std::string> latest_names(std::vector<NodeId> HostHistory::*list) const;
  bool has_fresh_rates(const HostHistory& host) const;
  const HostHistory& receivers_host(Ends ends) const;
  RunTime known_from(Ends ends) const;
  RunTime vanished_before(Ends ends) const;
  void count_known_rows();
  Rows known_rows(Ends ends) const;
  nlohmann::json link_news(NodeId end) const;
  void add_flow(const FlowRow& row);
  void add_nodes(HostHistory& host, RunTime time, const std::vector<NodeTotals>& nodes) const;
  nlohmann::json columns(Ends ends, const Rows& rows) const;
  nlohmann::json pairs_json() const;
  nlohmann::json seconds_json() const;

  RunHeader header_;
  RunTime since_{}, complete_{}, now_{}, end_ = kNever;
  std::vector<HostHistory> hosts_;
  std::map<Ends, Pair> pairs_;
  std::map<Ends, FlowSums> quiet_totals_;  // Of pairs that have had no packet for a minute.
  RunTime last_left_out_ = RunTime::min();
  std::deque<Handover> handovers_;                        // With outages on a satellite that is kept.
  std::map<NodeId, Handover> last_changes_;               // Of satellite, or to or from none. However old.
  std::map<std::pair<NodeId, RunTime>, Notice> planned_;  // By endpoint and time, until they are settled.
};

}  // namespace skein

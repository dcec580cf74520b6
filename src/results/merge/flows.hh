#pragma once

#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "base/tally_map.hh"
#include "record/run_records.hh"
#include "results/verdict/names.hh"

namespace skein {

// The least round interval that cuts a run into at most 1,800.
Nanos flow_interval(Nanos run_length);

// Results of these formats were saved with a flows.csv that lacks the packets whose TTL ran out.
constexpr bool flows_lack_expired(uint32_t part_format) { return part_format >= 2 && part_format <= 4; }

struct FlowSums {
  FateCounts fates;
  uint64_t entered = 0;  // Only while the run lasts. Those that have no fate yet are on their way.
  uint64_t arrived_bytes = 0;
  Nanos propagation{0}, wait{0}, error{0}, max_delay{0};  // Of delivered packets.
  Nanos jitter{0};                                        // Part of `wait`.
  uint64_t handover = 0, no_route = 0, loss = 0, expired = 0,
           obstructed = 0;  // Among fates.no_link, by Detail.

  FlowSums& operator+=(const FlowSums& more);
  // Each is nothing if no packet was delivered.
  std::optional<Nanos> mean(Nanos sum) const;
  std::optional<Nanos> worst() const;
};

struct FlowRow {
  RunTime time{};  // The interval's start.
  NodeId from{}, to{};
  FlowSums sums;
};

// Real packets summed for each interval and each pair of endpoints: flows.csv. Add them in order of sending.
// Bytes count when they arrive, or a queue that is filling would pass for a link above its rate.
class Flows {
 public:
  static constexpr std::string_view kHeading =
      "time_ns,interval_ns,from,to,packets,delivered,queue_full,no_link,host_lost,arrived_bytes,"
      "propagation_ns,wait_ns,error_ns,max_delay_ns,jitter_ns,handover,no_route,loss,expired,obstructed\n";

  explicit Flows(Nanos interval, uint32_t part_format = kPartFormat)
      : interval_(interval), part_format_(part_format) {}

  void add(std::span<const Entry> packets);
  void add(const Ending& packet);
  void add(std::span<const Ending> packets);
  void add(const Flows& later);
  size_t size() const { return sums_.size(); }
  size_t bytes() const { return sums_.bytes(); }
  void clear() {
    sums_.clear();
    latest_ = INT64_MIN;
  }
  // Each removes the intervals that are over, or all, and returns their rows.
  std::vector<FlowRow> take(bool all);
  std::string take_rows(const Cells& cells, bool all);

 private:
  Nanos interval_;
  uint32_t part_format_;
  int64_t latest_ = INT64_MIN;  // The interval in which the last packet was sent.
  TallyMap<std::tuple<int64_t, NodeId, NodeId>, FlowSums> sums_;
};

}  // namespace skein

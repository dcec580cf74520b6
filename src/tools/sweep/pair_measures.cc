#include "tools/sweep/pair_measures.hh"

#include <fmt/format.h>

#include "model/scenario/study.hh"
#include "results/report/table_pieces.hh"
#include "tools/sweep/own_measures.hh"

namespace skein {
namespace {

using Direction = std::pair<std::string, std::string>;

struct DirectionTotals {
  double packets = 0, delivered = 0, arrived_bytes = 0;
  int64_t begin_ns = INT64_MAX, end_ns = 0;

  void cover(int64_t from_ns, int64_t until_ns) {
    begin_ns = std::min(begin_ns, from_ns);
    end_ns = std::max(end_ns, until_ns);
  }
};

std::string subject_of(const Direction& direction) {
  return fmt::format("{}{}{}", direction.first, kPairArrow, direction.second);
}

std::map<Direction, DirectionTotals> totals_in(const std::filesystem::path& flows) {
  std::map<Direction, DirectionTotals> totals;
  for (ResultTable table(flows,
                         {"time_ns", "interval_ns", "from", "to", "packets", "delivered", "arrived_bytes"});
       table.next();) {
    if (!table.has("to")) continue;
    DirectionTotals& sums = totals[{table.text("from"), table.text("to")}];
    sums.packets += table.number("packets");
    sums.delivered += table.number("delivered");
    sums.arrived_bytes += table.number("arrived_bytes");
    sums.cover(table.integer("time_ns"), table.integer("time_ns") + table.integer("interval_ns"));
  }
  return totals;
}

void add_expired(const std::filesystem::path& packets, std::map<Direction, DirectionTotals>& totals) {
  for (ResultTable table(packets, {"from", "to", "detail"}); table.next();)
    if (table.text("detail") == "ttl") ++totals[{table.text("from"), table.text("to")}].packets;
}

std::map<Direction, DirectionTotals> spans_in(ResultTable& packets) {
  std::map<Direction, DirectionTotals> spans;
  while (packets.next()) {
    const int64_t sent_ns = packets.integer("sent_ns");
    spans[{packets.text("from"), packets.text("to")}].cover(
        sent_ns, std::max(sent_ns, packets.integer_or_zero("released_ns")));
  }
  return spans;
}

// Whole intervals would understate a short transfer's rate, and by more in the arm that is quicker.
void narrow_to_packets(const std::filesystem::path& packets, std::map<Direction, DirectionTotals>& totals) {
  for (auto& [direction, sums] : totals) {
    sums.begin_ns = INT64_MAX;
    sums.end_ns = 0;
  }
  read_in_pieces(ResultTable(packets, {"from", "to", "sent_ns", "released_ns"}), spans_in,
                 [&](const std::map<Direction, DirectionTotals>& spans) {
                   for (const auto& [direction, span] : spans) {
                     const auto found = totals.find(direction);
                     if (found != totals.end()) found->second.cover(span.begin_ns, span.end_ns);
                   }
                 });
}

// Over the run's length, every transfer of a fixed size would have one throughput, and the transport that
// resent most would lead. So the time is that for which either end was sending, stalls included.
void add_flows(const std::filesystem::path& result, bool lacks_expired, Measurements& measurements) {
  std::map<Direction, DirectionTotals> totals = totals_in(result / "flows.csv");
  // It is by far the largest table, so it may have been removed for room.
  const bool has_packets = exists(result / "packets.csv");
  if (has_packets && lacks_expired) add_expired(result / "packets.csv", totals);
  if (has_packets) narrow_to_packets(result / "packets.csv", totals);
  const auto add_throughput = [&](const std::string& subject, double bytes, int64_t span_ns) {
    measurements[own_measures::kThroughput.of(subject)] =
        span_ns > 0 ? 8e3 * bytes / static_cast<double>(span_ns) : 0;
  };
  const auto add_loss = [&](const std::string& subject, const DirectionTotals& sums) {
    if (sums.packets == 0 || (lacks_expired && !has_packets)) return;
    measurements[own_measures::kLost.of(subject)] = 100 * (sums.packets - sums.delivered) / sums.packets;
  };
  DirectionTotals all;
  for (const auto& [direction, sums] : totals) {
    all.packets += sums.packets;
    all.delivered += sums.delivered;
    all.arrived_bytes += sums.arrived_bytes;
    all.cover(sums.begin_ns, sums.end_ns);
    const auto reverse = totals.find({direction.second, direction.first});
    const DirectionTotals& back = reverse == totals.end() ? sums : reverse->second;
    const int64_t span_ns = std::max(sums.end_ns, back.end_ns) - std::min(sums.begin_ns, back.begin_ns);
    const std::string subject = subject_of(direction);
    add_throughput(subject, sums.arrived_bytes, span_ns);
    measurements[own_measures::kVolume.of(subject)] = sums.arrived_bytes / 1e6;
    add_loss(subject, sums);
  }
  add_loss(kAllPairs, all);
  if (!totals.empty()) add_throughput(kAllPairs, all.arrived_bytes, all.end_ns - all.begin_ns);
}

void add_percentiles(const std::filesystem::path& delays, Measurements& measurements) {
  std::map<Direction, std::map<int64_t, int64_t>> histograms;
  for (ResultTable table(delays, {"from", "to", "delay_ns", "packets"}); table.next();)
    histograms[{table.text("from"), table.text("to")}][table.integer("delay_ns")] += table.integer("packets");
  for (const auto& [direction, histogram] : histograms) {
    int64_t total = 0, seen = 0;
    for (const auto& [delay_ns, packets] : histogram) total += packets;
    auto bin = histogram.begin();
    for (const auto& [percent, measure] : {std::pair{50, own_measures::kDelayP50},
                                           {95, own_measures::kDelayP95},
                                           {99, own_measures::kDelayP99}}) {
      while (100 * (seen + bin->second) < percent * total) seen += bin++->second;
      measurements[measure.of(subject_of(direction))] = static_cast<double>(bin->first) / 1e6;
    }
  }
}

}  // namespace

Measurements measure_pairs(const std::filesystem::path& result, bool lacks_expired) {
  Measurements measurements;
  add_flows(result, lacks_expired, measurements);
  add_percentiles(result / "delays.csv", measurements);
  return measurements;
}

bool has_end_among(const Measure& measure, const std::set<std::string>& endpoints) {
  const std::string& subject = measure.subject;
  const size_t arrow = subject.find(kPairArrow);
  return endpoints.contains(subject.substr(0, arrow)) ||
         (arrow != std::string::npos && endpoints.contains(subject.substr(arrow + kPairArrow.size())));
}

}  // namespace skein

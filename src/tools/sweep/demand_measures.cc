#include "tools/sweep/demand_measures.hh"

#include <fmt/format.h>

#include <cmath>

#include "model/scenario/demand_matrix.hh"
#include "results/report/result_table.hh"
#include "tools/sweep/own_measures.hh"

namespace skein {
namespace {

std::string subject_of_entry(int64_t entry) { return fmt::format("traffic.{}", entry); }

std::string subject_of_demand(int64_t entry, std::string_view from, std::string_view to, RunTime start) {
  return fmt::format(
      "{}: {}{}{}{}", subject_of_entry(entry), from, kPairArrow, to,
      start == RunTime{} ? "" : fmt::format(" at {} s", static_cast<double>(to_ns(start)) / 1e9));
}

// Keeps those with the greatest rates, and of equal ones the first. It is offered those that send in the run.
template <typename Item>
class LargestDemands {
 public:
  void offer(int64_t rate_bps, const auto& make) {
    if (rate_bps == 0 || (kept.size() == kMeasuredDemands && rate_bps <= kept.rbegin()->first)) return;
    kept.emplace(rate_bps, make());
    if (kept.size() > kMeasuredDemands) kept.erase(std::prev(kept.end()));
  }

  std::multimap<int64_t, Item, std::greater<>> kept;
};

// Each row counts by its bits.
struct DemandSums {
  size_t rows = 0;
  double start_ns = INFINITY, stop_ns = 0, offered_bits = 0, lost_bits = 0, delivered_bits = 0;
  double delay_bit_ns = 0, light_bit_ns = 0;  // Not a number if some delivered packets lack theirs.
  double p99_ns = NAN;                        // The last row's.

  void add(ResultTable& row) {
    const auto figure = [&](std::string_view heading) {
      return row.has(heading) ? row.number(heading) : NAN;
    };
    ++rows;
    if (!row.has("offered_bps") || row.integer("rate_bps") == 0) return;
    const double start = figure("start_ns"), stop = figure("stop_ns"), seconds = (stop - start) / 1e9;
    start_ns = std::min(start_ns, start);
    stop_ns = std::max(stop_ns, stop);
    const double packets = figure("offered"), delivered = figure("delivered");
    if (packets == 0) return;
    const double offered = figure("offered_bps") * seconds, arrived = figure("delivered_bps") * seconds;
    offered_bits += offered;
    lost_bits += offered * (1 - delivered / packets);
    if (delivered == 0) return;
    delivered_bits += arrived;
    delay_bit_ns += arrived * figure("mean_delay_ns");
    light_bit_ns += arrived * figure("mean_delay_ns") / figure("stretch");
    p99_ns = figure("p99_delay_ns");
  }

  void add_to(Measurements& measurements, const std::string& subject) const {
    namespace own = own_measures;
    const auto put = [&](const own::Named& measure, double value) {
      if (std::isfinite(value)) measurements[measure.of(subject)] = value;
    };
    if (stop_ns > start_ns) put(own::kDemandThroughput, 1e3 * delivered_bits / (stop_ns - start_ns));
    put(own::kDemandLost, 100 * lost_bits / offered_bits);
    put(own::kDemandDelay, delay_bit_ns / delivered_bits / 1e6);
    put(own::kDemandStretch, delay_bit_ns / light_bit_ns);
    if (rows == 1) put(own::kDemandP99, p99_ns / 1e6);
  }
};

}  // namespace

// An entry is named as --set names it, so that it stays one subject in a sweep over its matrix.
Measurements measure_demands(const std::filesystem::path& result) {
  if (!exists(result / "demands.csv")) return {};
  struct OfEntry {
    DemandSums all;
    LargestDemands<std::pair<std::string, DemandSums>> largest;
  };
  std::map<int64_t, OfEntry> entries;
  for (ResultTable row(result / "demands.csv",
                       {"entry", "from", "to", "start_ns", "stop_ns", "rate_bps", "offered", "delivered",
                        "offered_bps", "delivered_bps", "mean_delay_ns", "p99_delay_ns", "stretch"});
       row.next();) {
    const int64_t entry = row.integer("entry");
    entries[entry].all.add(row);
    entries[entry].largest.offer(row.has("offered_bps") ? row.integer("rate_bps") : 0, [&] {
      DemandSums own;
      own.add(row);
      return std::pair{
          subject_of_demand(entry, row.text("from"), row.text("to"), run_time(row.integer("start_ns"))), own};
    });
  }
  Measurements measurements;
  for (const auto& [entry, sums] : entries) {
    sums.all.add_to(measurements, subject_of_entry(entry));
    if (sums.all.rows == 1) continue;
    for (const auto& [rate_bps, demand] : sums.largest.kept) demand.second.add_to(measurements, demand.first);
  }
  return measurements;
}

std::set<std::string> subjects_of_demands(const Scenario& scenario) {
  std::set<std::string> subjects;
  for (const Traffic& traffic : scenario.traffic) {
    if (!scenario.has_demands_table || traffic.users ||
        !subjects.insert(subject_of_entry(traffic.listed_as)).second || !traffic.matrix ||
        traffic.matrix->rows.size() == 1)
      continue;
    const std::vector<DemandMatrix::End>& ends = traffic.matrix->ends;
    LargestDemands<std::string> largest;
    for (const DemandMatrix::Row& row : traffic.matrix->rows) {
      if (row.start >= std::min(row.stop, RunTime{scenario.duration})) continue;
      largest.offer(std::llround(row.rate_bps), [&] {
        return subject_of_demand(traffic.listed_as, ends[row.from].name, ends[row.to].name, row.start);
      });
    }
    for (const auto& [rate_bps, subject] : largest.kept) subjects.insert(subject);
  }
  return subjects;
}

}  // namespace skein

#include "results/merge/demands_table.hh"

#include <fmt/format.h>

#include <cmath>

#include "base/csv_writer.hh"
#include "base/text.hh"
#include "model/orbit/earth.hh"
#include "model/scenario/demand_matrix.hh"
#include "results/merge/change_log.hh"
#include "results/merge/output_file.hh"
#include "results/merge/windows.hh"

namespace skein {
namespace {

// With all their bins, so many fit a block.
constexpr uint32_t kDemandsInRecord = 512;

std::string name_of_end(const Scenario& scenario, const Traffic& traffic, bool is_sender) {
  if (is_sender && !traffic.satellites.empty()) return "satellites";
  std::vector<std::string> groups;
  for (const uint32_t group : is_sender ? traffic.from : traffic.to)
    groups.push_back(scenario.terminal_groups[group].name);
  return groups.empty() ? "gateway" : first_few(groups);
}

// Those that the scenario lists, and that have rows. A matrix stands for all its spans.
std::vector<const Traffic*> entries_with_demands(const Scenario& scenario) {
  std::vector<const Traffic*> entries;
  for (uint32_t entry = 0; scenario.record_demands && entry < scenario.traffic.size(); ++entry) {
    const Traffic& traffic = scenario.traffic[entry];
    if (!traffic.users && traffic.listed_as == entry) entries.push_back(&traffic);
  }
  return entries;
}

void append_demand(std::string& text, const DemandRow& row, std::span<const std::string> ends, RunTime end) {
  const DemandTally& tally = row.tally;
  const RunTime start = std::min(row.start, end), stop = std::clamp(row.stop, start, end);
  const auto bps = [&](uint64_t bytes) -> std::optional<int64_t> {
    if (stop == start) return std::nullopt;
    return std::llround(8 * static_cast<double>(bytes) / to_seconds(stop - start));
  };
  std::optional<Nanos> least, mean, p99;
  std::optional<uint64_t> distance_m;
  std::string stretch;
  if (tally.distance_m > 0) distance_m = tally.distance_m / tally.delivered;
  if (tally.delivered > 0) {
    least = tally.least_delay;
    mean = tally.mean_delay();
    p99 = tally.delay_p99();
    if (distance_m > 0U)
      stretch = fmt::format("{:.4f}", to_seconds(*mean) * kLightSpeed / static_cast<double>(*distance_m));
  }
  append_row(text, row.entry, ends[row.from], ends[row.to], start, stop, std::llround(row.rate_bps),
             tally.offered(), tally.delivered, tally.queue_full, tally.no_link,
             bps(tally.delivered_bytes + tally.dropped_bytes), bps(tally.delivered_bytes), least, mean, p99,
             distance_m, stretch);
}

}  // namespace

std::vector<std::string> describe_demands(const Scenario& scenario) {
  std::vector<std::string> ends;
  for (const Traffic* const traffic : entries_with_demands(scenario)) {
    if (traffic->matrix) {
      for (const DemandMatrix::End& end : traffic->matrix->ends) ends.push_back(end.name);
    } else {
      for (const bool is_sender : {true, false}) ends.push_back(name_of_end(scenario, *traffic, is_sender));
    }
  }
  return ends;
}

void record_demands(const Scenario& scenario, std::vector<DemandTally> tallies,
                    const std::function<void(std::span<const Record>)>& append) {
  constexpr size_t kRecordsAtOnce = 32;
  std::vector<Record> records;
  uint32_t number = 0, first_end = 0;
  const auto add = [&](uint32_t entry, const DemandMatrix::Row& row) {
    if (number % kDemandsInRecord == 0) {
      if (records.size() == kRecordsAtOnce) append(std::exchange(records, {}));
      records.emplace_back(DemandRows{number});
    }
    std::get<DemandRows>(records.back())
        .rows.push_back({entry, first_end + row.from, first_end + row.to, row.rate_bps, row.start, row.stop,
                         std::move(tallies[number])});
    ++number;
  };
  for (const Traffic* const traffic : entries_with_demands(scenario)) {
    const DemandMatrix alone{{{}, {}}, {{0, 1, traffic->rate_bps, traffic->start, traffic->stop}}};
    const DemandMatrix& matrix = traffic->matrix ? *traffic->matrix : alone;
    for (const DemandMatrix::Row& row : matrix.rows) add(traffic->listed_as, row);
    first_end += static_cast<uint32_t>(matrix.ends.size());
  }
  append(records);
}

std::optional<std::string> why_no_demands(const RunHeader& header, std::span<const Part> parts,
                                          const Summary& summary) {
  const auto is_whole = [](const Part& part) {
    return part.facts.ended && part.facts.losses.empty() &&
           std::ranges::any_of(part.segments,
                               [](const Segment& one) { return !one.keys(kKinds<DemandRows>).empty(); });
  };
  if (header.demand_ends.empty() || (hosts_up(summary) == first_hosts(header.hosts.size()) &&
                                     std::ranges::count_if(parts, is_whole) == std::ssize(header.hosts)))
    return std::nullopt;
  return "demands.csv has no rows, because a host was lost with its share of their counts; run this again";
}

void write_demands(const RunHeader& header, std::span<const Part> parts, const Summary& summary,
                   const std::filesystem::path& folder) {
  if (header.demand_ends.empty()) {
    std::filesystem::remove(folder / "demands.csv");
    return;
  }
  OutputFile file(folder / "demands.csv");
  file.write(
      "entry,from,to,start_ns,stop_ns,rate_bps,offered,delivered,queue_full,no_link,offered_bps,delivered_"
      "bps,"
      "min_delay_ns,mean_delay_ns,p99_delay_ns,distance_m,stretch\n");
  if (why_no_demands(header, parts, summary)) return;
  std::vector<std::string> ends(header.demand_ends.size());
  std::ranges::transform(header.demand_ends, ends.begin(), csv_cell);
  // The background was a lead further on when the run was stopped.
  const RunTime end =
      std::min(RunTime{header.duration}, summary.stop ? summary.stop->time + header.background.lead : kNever);
  const auto format = [&](std::vector<Written<DemandRows>> shares) {
    std::string text;
    for (auto share = shares.begin(); share != shares.end();) {
      DemandRows sum = std::move(share->record);
      for (++share; share != shares.end() && share->record.first == sum.first; ++share) {
        for (size_t at = 0; at < sum.rows.size(); ++at) sum.rows[at].tally += share->record.rows.at(at).tally;
      }
      for (const DemandRow& row : sum.rows) append_demand(text, row, ends, end);
    }
    return text;
  };
  merge_table<DemandRows>(
      parts, [](const DemandRows& some) { return some.first; }, format,
      [&](const std::string& text) { file.write(text); });
}

}  // namespace skein

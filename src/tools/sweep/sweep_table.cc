#include "tools/sweep/sweep_table.hh"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

#include "base/csv_writer.hh"
#include "base/text.hh"
#include "tools/client/progress.hh"
#include "tools/sweep/pair_measures.hh"

namespace skein {
namespace {

using TableRow = std::vector<std::string>;

TableRow first_headings(const SweepPlan& plan) {
  TableRow row{"seed"};
  for (const GridAxis& axis : plan.axes()) row.push_back(axis.key);
  row.emplace_back("verdict");
  return row;
}

TableRow first_cells(const PlannedRun& run, const std::string& verdict) {
  TableRow row{std::to_string(run.seed)};
  row.insert(row.end(), run.values.begin(), run.values.end());
  row.push_back(verdict);
  return row;
}

// A latitude of -33.9 stays a number.
std::string csv_line(TableRow row) {
  for (std::string& text : row) {
    if (!parse_number(text)) text = csv_cell(text);
  }
  return fmt::format("{}\n", fmt::join(row, ","));
}

void append_traffic(TableRow& row, const RunFigures& figures, const std::string& kind) {
  const std::optional<double> lost = figures.percent_lost(kind), delay = figures.mean_delay_ms(kind);
  row.push_back(figures.number(kind + ".offered") > 0 ? figures.cell(kind + ".offered") : "");
  row.push_back(lost ? significant(*lost, 2) + " %" : "");
  row.push_back(delay ? fmt::format("{:.2f} ms", *delay) : "");
}

// Without its line's end, so that more cells can follow.
std::string leading_cells(TableRow row) {
  std::string cells = csv_line(std::move(row));
  cells.back() = ',';
  return cells;
}

std::string measure_cells(const Measure& measure) {
  return leading_cells({measure.subject, measure.name, measure.unit});
}

// The number of values, their mean and its margin.
std::string estimate_cells(std::span<const double> values) {
  if (values.empty()) return "0,,";
  const Estimate estimate(values);
  return fmt::format("{},{},{}", values.size(), estimate.mean,
                     estimate.margin ? fmt::to_string(*estimate.margin) : "");
}

// The throughput of the busiest pair, or nothing if there is no pair.
const Measure* main_throughput(std::span<const RunFigures> figures) {
  MeasuredValue most;
  for (const RunFigures& run : figures) {
    for (const MeasuredValue& each : run.values) {
      const bool is_throughput =
          each.measure->kind == Measure::Kind::kThroughput && each.measure->name == kThroughputName;
      if (is_throughput && each.measure->subject != kAllPairs && each.value > most.value) most = each;
    }
  }
  return most.measure;
}

std::string throughput_cell(const RunFigures& run, const Measure* throughput) {
  const auto found = std::ranges::find(run.values, throughput, &MeasuredValue::measure);
  return found == run.values.end() ? ""
                                   : fmt::format("{} {}", significant(found->value, 3), throughput->unit);
}

struct ByMeasure {
  bool operator()(const Measure* a, const Measure* b) const { return *a < *b; }
};
using Throughputs = std::set<const Measure*, ByMeasure>;

Throughputs throughputs_of(std::span<const RunFigures> figures) {
  Throughputs found;
  for (const RunFigures& run : figures) {
    for (const MeasuredValue& each : run.values) {
      if (each.measure->kind == Measure::Kind::kThroughput) found.insert(each.measure);
    }
  }
  return found;
}

// A finished run that lacks a throughput sent nothing there, as the means count it.
std::vector<MeasuredValue> with_zeros(const RunFigures& run, const PlannedRun& planned, Throughputs lacking) {
  std::vector<MeasuredValue> values = run.values;
  if (!run.cells.contains("folder")) return values;
  for (const MeasuredValue& each : values) lacking.erase(each.measure);
  for (const Measure* measure : lacking) {
    if (!has_end_among(*measure, *planned.absent_endpoints)) values.push_back({measure, 0});
  }
  return values;
}

size_t letters_in(std::string_view utf8) {
  return static_cast<size_t>(
      std::count_if(utf8.begin(), utf8.end(), [](char byte) { return (byte & 0xc0) != 0x80; }));
}

std::string aligned(const std::vector<TableRow>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (auto row = rows.begin() + 1; row != rows.end(); ++row) {
    for (size_t column = 0; column < widths.size(); ++column) {
      if ((*row)[column].empty()) continue;
      widths[column] = std::max({widths[column], letters_in((*row)[column]), letters_in(rows[0][column])});
    }
  }
  std::string text;
  for (const TableRow& row : rows) {
    std::string line;
    for (size_t column = 0; column < widths.size(); ++column) {
      if (widths[column] > 0) line += fmt::format("{:<{}}  ", printable(row[column]), widths[column]);
    }
    text.append(trimmed(line)) += '\n';
  }
  return text;
}

}  // namespace

std::string table_as_csv(const SweepPlan& plan, std::span<const RunFigures> figures) {
  TableRow headings = first_headings(plan);
  for (const std::string_view column : kFigureColumns) {
    std::string& heading = headings.emplace_back(column);
    std::replace(heading.begin(), heading.end(), '.', '_');
  }
  std::string csv = leading_cells(headings) + "counts\n";
  for (size_t at = 0; at < figures.size(); ++at) {
    TableRow row = first_cells(plan.runs()[at], figures[at].verdict);
    for (const std::string_view column : kFigureColumns) row.push_back(figures[at].cell(column));
    row.emplace_back(figures[at].counts() ? "1" : "0");
    csv += csv_line(std::move(row));
  }
  return csv;
}

std::string values_as_csv(const SweepPlan& plan, std::span<const RunFigures> figures) {
  std::string csv = leading_cells(first_headings(plan)) + "counts,subject,measure,unit,value\n";
  std::unordered_map<const Measure*, std::string> labels;
  const Throughputs throughputs = throughputs_of(figures);
  for (size_t at = 0; at < figures.size(); ++at) {
    const std::string run = leading_cells(first_cells(plan.runs()[at], figures[at].verdict));
    for (const auto& [measure, value] : with_zeros(figures[at], plan.runs()[at], throughputs)) {
      std::string& label = labels[measure];
      if (label.empty()) label = measure_cells(*measure);
      csv += fmt::format("{}{:d},{}{}\n", run, figures[at].counts(), label, value);
    }
  }
  return csv;
}

std::string means_as_csv(const SweepPlan& plan, std::span<const Arm> arms,
                         std::span<const ComparedSubject> subjects) {
  TableRow headings{"subject", "measure", "unit"};
  for (const GridAxis& axis : plan.axes()) headings.push_back(axis.key);
  std::string csv = leading_cells(headings) + "planned,runs,mean,margin,pairs,difference,difference_margin\n";
  for (const ComparedSubject& subject : subjects) {
    for (const ComparedMeasure& compared : subject) {
      const std::string label = measure_cells(*compared.measure);
      for (const auto& [arm, sample] : compared.arms) {
        TableRow settings = arms[arm].values;
        settings.push_back(std::to_string(arms[arm].all_runs.size()));
        csv += fmt::format("{}{}{},{}\n", label, leading_cells(std::move(settings)),
                           estimate_cells(sample.values), estimate_cells(sample.differences));
      }
    }
  }
  return csv;
}

std::string attempts_as_csv(const SweepPlan& plan, std::span<const Attempts> attempts) {
  std::string csv = leading_cells(first_headings(plan)) +
                    "attempt,counts,run,folder,reasons,tolerance_error_ns,tolerance_share,within_tolerance,"
                    "packets,packets_over,error_p99_ns,error_max_ns\n";
  for (size_t at = 0; at < attempts.size(); ++at) {
    size_t number = 0;
    for (const Attempt& each : attempts[at].all()) {
      csv += fmt::format("{}{},{:d},{}", leading_cells(first_cells(plan.runs()[at], each.verdict)), ++number,
                         each.counts, leading_cells({each.run, each.folder, each.reasons}));
      if (const std::optional<RunErrors>& errors = each.errors) {
        append_row(csv, errors->tolerance.error, errors->tolerance.share, errors->is_within(),
                   errors->over.total, errors->over.late, errors->p99, errors->worst);
      } else {
        csv += ",,,,,,\n";
      }
    }
  }
  return csv;
}

std::string checks_as_csv(const SweepPlan& plan, std::span<const Arm> arms,
                          std::span<const CheckOutcome> outcomes) {
  TableRow headings = first_headings(plan);
  headings.back() = "passed";
  std::string csv = leading_cells(headings) + "subject,measure,of,min,max,unit,value,failure\n";
  for (const CheckOutcome& each : outcomes) {
    const MeasureCheck& check = *each.check;
    TableRow row = arms[each.arm].values;
    row.insert(row.begin(), each.seed ? std::to_string(*each.seed) : "");
    row.insert(row.end(), {each.passed() ? "1" : "0", check.subject, check.measure,
                           std::string{name_of(check.of)}, limit_text(check.min), limit_text(check.max),
                           each.unit, each.value ? fmt::to_string(*each.value) : "", each.failure});
    csv += csv_line(std::move(row));
  }
  return csv;
}

std::string checks_as_text(std::span<const Arm> arms, std::span<const CheckOutcome> outcomes) {
  constexpr size_t kMostFailuresPrinted = 20;
  std::string text;
  size_t failed = 0;
  for (const CheckOutcome& each : outcomes) {
    if (each.passed() || ++failed > kMostFailuresPrinted) continue;
    TableRow which = arms[each.arm].values;
    if (each.seed) which.push_back(fmt::format("seed {}", *each.seed));
    text += printable(fmt::format("check failed{}{}: {}", which.empty() ? "" : " for ",
                                  fmt::join(which, ", "), each.text())) +
            '\n';
  }
  if (!outcomes.empty())
    text += fmt::format("{} of {} checks passed\n", outcomes.size() - failed, outcomes.size());
  return text;
}

std::string table_as_text(const SweepPlan& plan, std::span<const RunFigures> figures) {
  const Measure* const throughput = main_throughput(figures);
  std::vector<TableRow> rows{first_headings(plan)};
  rows[0].insert(rows[0].end(), {throughput ? throughput->subject : "", "real", "lost", "delay", "synthetic",
                                 "lost", "delay", "handovers", "folder"});
  for (size_t at = 0; at < figures.size(); ++at) {
    TableRow& row = rows.emplace_back(first_cells(plan.runs()[at], figures[at].outcome()));
    row.push_back(throughput_cell(figures[at], throughput));
    append_traffic(row, figures[at], "real");
    append_traffic(row, figures[at], "synthetic");
    row.push_back(figures[at].cell("handovers.total"));
    row.push_back(figures[at].cell("folder"));
  }
  std::string text = aligned(rows);
  for (const Arm& arm : arms_of(plan, figures)) {
    if (!arm.left_out.empty())
      text += fmt::format("{}: sweep.html leaves out {}\n", arm.name, fmt::join(arm.left_out, ", "));
  }
  return text;
}

}  // namespace skein

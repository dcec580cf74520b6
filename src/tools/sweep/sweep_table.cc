#include "tools/sweep/sweep_table.hh"

#include <fmt/format.h>

#include <algorithm>

#include "base/csv_writer.hh"
#include "base/text.hh"
#include "tools/client/progress.hh"
#include "tools/sweep/arms.hh"

namespace skein {
namespace {

using TableRow = std::vector<std::string>;

TableRow first_headings(const SweepPlan& plan) {
  TableRow row{"seed"};
  for (const GridAxis& axis : plan.axes()) row.push_back(axis.key);
  row.emplace_back("verdict");
  return row;
}

TableRow first_cells(const PlannedRun& run, const RunFigures& figures) {
  TableRow row{std::to_string(run.seed)};
  row.insert(row.end(), run.values.begin(), run.values.end());
  row.push_back(figures.verdict);
  return row;
}

std::string cell(const RunFigures& figures, std::string_view column) {
  const auto found = figures.cells.find(column);
  return found == figures.cells.end() ? "" : found->second;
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
  row.push_back(figures.number(kind + ".offered") > 0 ? cell(figures, kind + ".offered") : "");
  row.push_back(lost ? fmt::format("{:.2f} %", *lost) : "");
  row.push_back(delay ? fmt::format("{:.2f} ms", *delay) : "");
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
  std::string csv = csv_line(headings);
  for (size_t at = 0; at < figures.size(); ++at) {
    TableRow row = first_cells(plan.runs()[at], figures[at]);
    for (const std::string_view column : kFigureColumns) row.push_back(cell(figures[at], column));
    csv += csv_line(std::move(row));
  }
  return csv;
}

std::string table_as_text(const SweepPlan& plan, std::span<const RunFigures> figures) {
  std::vector<TableRow> rows{first_headings(plan)};
  rows[0].insert(rows[0].end(),
                 {"real", "lost", "delay", "synthetic", "lost", "delay", "handovers", "folder"});
  for (size_t at = 0; at < figures.size(); ++at) {
    TableRow& row = rows.emplace_back(first_cells(plan.runs()[at], figures[at]));
    row.back() = figures[at].outcome();
    append_traffic(row, figures[at], "real");
    append_traffic(row, figures[at], "synthetic");
    row.push_back(cell(figures[at], "handovers.total"));
    row.push_back(cell(figures[at], "folder"));
  }
  std::string text = aligned(rows);
  for (const Arm& arm : arms_of(plan, figures)) {
    if (!arm.left_out.empty())
      text += fmt::format("{}: sweep.html leaves out {}\n", arm.name, fmt::join(arm.left_out, ", "));
  }
  return text;
}

}  // namespace skein

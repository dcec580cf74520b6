#include "model/scenario/matrix_file.hh"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <unordered_map>

#include "base/errors.hh"
#include "base/ids.hh"
#include "base/text.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/quantity_column.hh"
#include "model/scenario/timed_table.hh"

namespace skein {
namespace {

enum MatrixColumn : uint8_t { kSender, kReceiver, kDemandRate, kDemandStart, kDemandStop, kMatrixColumns };

const std::array<QuantityHeadings, kMatrixColumns>& matrix_headings() {
  constexpr Range kTimes{Dimension::kTime, "0 s", "24 h"};
  static const std::array<QuantityHeadings, kMatrixColumns> all{
      {{{"from", "source", "src", "origin", "sender"}},
       {{"to", "destination", "dst", "dest", "target", "receiver"}},
       {{"rate", "demand", "traffic", "load", "bandwidth"}, {Dimension::kRate, "0 bit/s", "100 Tbit/s"}},
       {{"start", "start_time", "at", "time"}, kTimes},
       {{"stop", "stop_time", "until", "end", "end_time"}, kTimes}}};
  return all;
}

std::vector<CsvColumn> matrix_columns() {
  std::vector<CsvColumn> columns;
  for (const QuantityHeadings& headings : matrix_headings()) {
    const size_t column = columns.size();
    columns.push_back({.headings = headings.names, .required = column <= kDemandRate});
    if (column <= kReceiver) continue;
    columns.back().may_be_large = true;
    columns.back().find = std::bind_front(&QuantityHeadings::places_in, &headings);
  }
  return columns;
}

class MatrixFileReader {
 public:
  MatrixFileReader(InputFile& file, const FindEnd& find_end)
      : file_(file),
        find_end_(find_end),
        rows_(file, matrix_columns(),
              ", and give each demand a row: a square table with a column for each receiver is not read") {}

  DemandMatrix read() {
    while (rows_.next()) {
      if (matrix_.rows.size() == kMaxDemands)
        rows_.fail(fmt::format("a matrix holds {} demands at most", kMaxDemands));
      read_row();
    }
    if (matrix_.rows.empty()) throw InputError(fmt::format("{} has no demands; add a row", file_.name));
    refuse_overlaps();
    if (const std::vector<std::string> unused = rows_.unread_headings(); !unused.empty())
      file_.warn(fmt::format("these columns are not used: {}", listed_excerpts(unused)));
    return std::move(matrix_);
  }

 private:
  struct Span {
    uint64_t ends = 0;  // The same for any spelling.
    RunTime start{}, stop{};
    size_t line = 0;
  };

  QuantityColumn column(MatrixColumn which) { return {file_, rows_, which, matrix_headings()[which]}; }

  void read_row() {
    DemandMatrix::Row& row = matrix_.rows.emplace_back(DemandMatrix::Row{end(kSender), end(kReceiver)});
    const bool is_one_place = identity_of(row.from) == identity_of(row.to) && terminals_[row.from] <= 1;
    const std::optional<double> rate_bps = rate_.value();
    if (!rate_bps && !is_one_place) rows_.fail("this demand has no rate; write one, or 0");
    row.rate_bps = rate_bps.value_or(0);
    if (const auto start = start_.value()) row.start = run_time(std::llround(*start));
    if (const auto stop = stop_.value()) row.stop = run_time(std::llround(*stop));
    if (row.stop <= row.start) rows_.fail("this demand stops no later than it starts");
    spans_.push_back(
        {uint64_t{identity_of(row.from)} << 32 | identity_of(row.to), row.start, row.stop, rows_.line()});
    if (row.rate_bps == 0) return;
    const DemandMatrix::End &from = matrix_.ends[row.from], &to = matrix_.ends[row.to];
    if (is_one_place)
      rows_.fail(
          fmt::format("{} would send to itself; remove the row, or give it a rate of 0", excerpt(from.name)));
    const auto is_nearest = [](const auto& one) {
      return one.kind == DemandMatrix::End::Kind::kNearestGateway;
    };
    if ((is_nearest(from) && !to.is_group()) || (is_nearest(to) && !from.is_group()))
      rows_.fail(
          R"("gateway" is the one nearest to a terminal, and this demand has none; name both gateways)");
  }

  uint32_t end(MatrixColumn which) {
    std::string name{rows_.text(which)};
    if (name.empty())
      rows_.fail(fmt::format("this demand has nothing under {}", excerpt(rows_.heading(which))));
    const auto [entry, is_new] =
        end_named_.try_emplace(std::move(name), static_cast<uint32_t>(matrix_.ends.size()));
    if (!is_new) return entry->second;
    try {
      auto [found, terminals] = find_end_(entry->first);
      matrix_.ends.push_back(std::move(found));
      terminals_.push_back(terminals);
    } catch (const InputError& error) {
      rows_.fail(error.what());
    }
    return entry->second;
  }

  uint32_t identity_of(uint32_t end) const {
    return matrix_.ends[end].number << 2 | index_of(matrix_.ends[end].kind);
  }

  // Two such rows may be meant to add up, or the later to replace the earlier.
  void refuse_overlaps() {
    std::ranges::sort(spans_, {},
                      [](const Span& span) { return std::tie(span.ends, span.start, span.line); });
    const auto first = std::ranges::adjacent_find(spans_, [](const Span& one, const Span& next) {
      return one.ends == next.ends && next.start < one.stop;
    });
    if (first == spans_.end()) return;
    const auto [earlier, later] = std::minmax(first[0].line, first[1].line);
    throw InputError(
        fmt::format("{}:{}: line {} has the same two ends at the same time; {}", file_.name, later, earlier,
                    first[0].start == first[1].start ? "give them one row, with the sum of their rates"
                                                     : "stop one where the other starts, in a column stop"));
  }

  InputFile& file_;
  const FindEnd& find_end_;
  CsvReader rows_;
  const QuantityColumn rate_ = column(kDemandRate), start_ = column(kDemandStart),
                       stop_ = column(kDemandStop);
  DemandMatrix matrix_;
  std::vector<uint32_t> terminals_;  // For each end.
  std::vector<Span> spans_;
  std::unordered_map<std::string, uint32_t> end_named_;
};

}  // namespace

DemandMatrix parse_matrix(InputFile& file, const FindEnd& find_end) {
  refuse_other_format(file, "a table with the columns from, to and rate");
  return MatrixFileReader{file, find_end}.read();
}

}  // namespace skein

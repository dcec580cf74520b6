#include "tools/sweep/app_tables.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/csv.hh"
#include "base/errors.hh"
#include "base/text.hh"
#include "tools/sweep/failure_words.hh"
#include "tools/sweep/statistic_words.hh"

namespace skein {
namespace {

using RowCells = std::vector<std::string>;

std::vector<std::string_view> first_lines(std::string_view text) {
  constexpr size_t kMostLines = 50;
  std::vector<std::string_view> lines;
  for (size_t taken = 0; !text.empty() && taken < kMostLines; ++taken) {
    if (const std::string_view line = take_line(text); !trimmed(line).empty()) lines.push_back(line);
  }
  return lines;
}

// The one that parts the most lines alike. A comma is the likeliest to be within a cell, so it loses a tie.
char separator_of(std::span<const std::string_view> lines, const std::string& file) {
  char best = ',';
  size_t most = 0;
  for (const char separator : {'\t', ';', '|', ','}) {
    std::map<size_t, size_t> lines_of_width;
    for (const std::string_view line : lines) {
      const size_t width = CsvReader::cells_of(line, separator, file).size();
      if (width < 2 || ++lines_of_width[width] <= most) continue;
      most = lines_of_width[width];
      best = separator;
    }
  }
  return best;
}

// A cell such as 50% is a heading if a bare number is `below` it.
bool has_sample(const RowCells& row, const RowCells& below = {}) {
  const auto with_point = [](std::string cell) {
    std::ranges::replace(cell, ',', '.');
    return cell;
  };
  for (size_t place = 0; place < row.size(); ++place) {
    const std::string cell = with_point(row[place]);
    const bool is_over_number = place < below.size() && parse_number(with_point(below[place]));
    if (parse_number(cell) || (is_measurement(cell) && !is_over_number)) return true;
  }
  return false;
}

// The first row that is neither a comment nor a title. If that holds numbers, a comment above may name them.
RowCells header_of(std::string_view text, const FileMeans& means) {
  const std::vector<std::string_view> lines = first_lines(text);
  const char separator = separator_of(lines, means.file());
  const auto cells = [&](size_t at) {
    return at < lines.size() ? CsvReader::cells_of(lines[at], separator, means.file()) : RowCells{};
  };
  const auto is_comment = [&](size_t at) { return trimmed(lines[at]).starts_with('#'); };
  const auto filled = [](const RowCells& row) { return std::ssize(row) - std::ranges::count(row, ""); };
  for (size_t at = 0; at < lines.size(); ++at) {
    RowCells row = cells(at);
    const RowCells next = cells(at + 1);
    const bool is_title =
        filled(row) == 1 && !row.front().empty() && filled(next) > 1 && !has_sample(next, cells(at + 2));
    if (is_comment(at) || filled(row) == 0 || is_title) continue;
    if (!has_sample(row, next)) return row;
    RowCells above = at > 0 && is_comment(at - 1) ? cells(at - 1) : RowCells{};
    if (row.size() > 1 && above.size() == row.size() && !has_sample(above, row)) return above;
    break;
  }
  means.refuse("its first row does not name its columns with words");
}

// Columns that share a heading keep apart.
RowCells names_of(RowCells header) {
  if (header.front().starts_with('#')) header.front() = std::string{trimmed(header.front().substr(1))};
  RowCells names = header;
  for (size_t place = 0; place < header.size(); ++place) {
    if (std::ranges::count(header, header[place]) > 1)
      names[place] =
          fmt::format("{} (column {})", header[place].empty() ? "value" : header[place], place + 1);
  }
  return names;
}

std::vector<CsvColumn> every_column(const RowCells& header) {
  std::vector<CsvColumn> columns;
  for (size_t place = 0; place < header.size(); ++place) {
    const auto find = [&header, place](std::span<const std::string> row) {
      return std::ranges::equal(row, header) ? std::vector{place} : std::vector<size_t>{};
    };
    columns.push_back({.headings = {header[place]}, .may_be_large = true, .find = find});
  }
  return columns;
}

// As "1,234" may.
bool may_group_thousands(std::string_view number) {
  const size_t comma = number.find(',');
  return comma != std::string_view::npos && comma + 4 == number.size() && !number.starts_with("0,");
}

// Finds a row of totals, wherever its label is. A word that fills its whole column, as a setting's value may,
// sets no row apart, unless it is in the first.
class StatisticRows {
 public:
  explicit StatisticRows(size_t columns) : columns_(columns) {}

  void check(const CsvReader& rows, const FileMeans& means) {
    for (size_t place = 0; place < columns_.size(); ++place) {
      Column& column = columns_[place];
      const std::string_view cell = rows.text(place);
      if (column.first == cell) continue;
      if (labels_.has(cell)) column.label = cell;
      if (!column.label.empty() && (place == 0 || column.first))
        means.refuse(
            fmt::format("the row {} is a total or a statistic, and no sample", excerpt(column.label)));
      if (!column.first) column.first = cell;
    }
  }

 private:
  struct Column {
    std::optional<std::string> first;
    std::string label;
  };
  std::vector<Column> columns_;
  StatisticLabels labels_;
};

// Finds a total by its sum. A sample may have that sum by chance, so it is sure only of a row that lacks the
// label of those above it.
class SummedRows {
 public:
  explicit SummedRows(size_t columns) : sums_(columns) {}

  void check(const CsvReader& rows, const FileMeans& means) {
    bool has_sum = false;
    for (size_t place = 1; place < sums_.size(); ++place) {
      const double value = parse_number(rows.text(place)).value_or(0);
      constexpr double kRounding = 1e-3;
      has_sum |= rows_ >= 2 && std::abs(value - sums_[place]) < kRounding * std::abs(value);
      sums_[place] += value;
    }
    const std::string_view first = rows.text(0);
    const bool is_label = !first.empty() && !is_measurement(first);
    if (has_sum && first.empty() && labels_ == rows_)
      means.refuse("a row with no label is the total of those above it, and no sample");
    doubtful_ = has_sum && is_label ? first : "";
    ++rows_;
    labels_ += is_label ? 1 : 0;
  }

  void end(FileMeans& means) const {
    if (doubtful_.empty()) return;
    means.note(fmt::format("its last row, {}, has the sum of those above it, but is taken for a sample",
                           excerpt(doubtful_)));
  }

 private:
  std::vector<double> sums_;
  size_t rows_ = 0, labels_ = 0;
  std::string doubtful_;
};

// The message of a probe that failed, written in place of its row.
bool is_failed_row(const CsvReader& rows, size_t columns) {
  for (size_t place = 1; place < columns; ++place) {
    if (is_measurement(rows.text(place))) return false;
  }
  return !parse_number(rows.text(0)) && is_failure(rows.text(0));
}

// The cell that says why others in its row have no value, as in "3,,timeout". Empty if there is none.
std::string_view cause_of_gaps(const CsvReader& rows, const RowCells& header) {
  bool has_gap = false;
  for (size_t place = 0; place < header.size(); ++place) has_gap |= is_missing_value(rows.text(place));
  for (size_t place = 0; has_gap && place < header.size(); ++place) {
    if (is_failed_field(header[place], rows.text(place))) return rows.text(place);
  }
  return {};
}

}  // namespace

void read_app_table(std::string_view text, FileMeans& means) {
  const RowCells header = header_of(text, means);
  if (header.size() > kMostMeasuresInFile)
    means.refuse(fmt::format("it has over {} columns", kMostMeasuresInFile));
  const RowCells names = names_of(header);
  const std::vector<CsvColumn> columns = every_column(header);
  InputFile file{means.file(), text};
  CsvReader rows(file, columns);
  size_t column = 0;
  std::vector<bool> has_failed(columns.size());  // A refusal is too slow to have in every row.
  const NumberReader read = [&](std::string_view cell) -> std::optional<double> {
    if (std::ranges::none_of(cell, is_digit)) return plain_number(cell);
    if (has_failed[column] || cell.find_first_not_of("0123456789.,+-eE\u2212") != std::string_view::npos ||
        std::ranges::count(cell, '.') > 1 || (rows.separator() != ';' && may_group_thousands(cell)))
      return std::nullopt;
    try {
      return rows.number_in(cell, column);
    } catch (const InputError&) {
      has_failed[column] = true;
      return std::nullopt;
    }
  };
  bool has_rows = false;
  StatisticRows statistics{columns.size()};
  SummedRows totals{columns.size()};
  for (; rows.next(); has_rows = true) {
    statistics.check(rows, means);
    totals.check(rows, means);
    const bool is_message = is_failed_row(rows, columns.size());
    const std::string_view cause = cause_of_gaps(rows, header);
    for (column = 0; column < columns.size(); ++column) {
      if (is_message || (!cause.empty() && is_missing_value(rows.text(column)))) {
        means.add_word(names[column], is_message ? rows.text(0) : cause);
      } else {
        means.add_text(names[column], rows.text(column), read);
      }
    }
  }
  if (!has_rows) means.refuse("it has no row below its header");
  totals.end(means);
  for (const std::string& warning : file.warnings) means.note(warning.substr(file.name.size() + 2));
}

}  // namespace skein

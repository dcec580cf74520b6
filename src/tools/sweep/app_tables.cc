#include "tools/sweep/app_tables.hh"

#include <fmt/format.h>

#include <algorithm>

#include "base/csv.hh"
#include "base/errors.hh"
#include "base/text.hh"
#include "tools/sweep/table_header.hh"

namespace skein {
namespace {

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

// A table's rows, with its numbers as its own decimal mark has them. What would be refused among a scenario's
// files throws InputError.
class TableRows {
 public:
  TableRows(std::string_view text, const RowCells& header, FileMeans& means)
      : means_(means),
        file_{means.file, text},
        columns_(every_column(header)),
        rows_(file_, columns_),
        has_failed_(header.size()),
        marks_(header.size()) {}

  bool next() {
    if (rows_.next()) return ++count_ > 0;
    if (count_ == 0) means_.refuse("it has no row below its header");
    for (const std::string& warning : file_.warnings) means_.note(warning.substr(file_.name.size() + 2));
    return false;
  }

  std::string_view text(size_t column) const { return rows_.text(column); }
  void add_to(Series& series, size_t column) {
    series.add_text(text(column), [this, column](std::string_view cell) { return number(cell, column); });
    if (const Marks& marks = marks_[column]; marks.has_whole && !marks.with_comma.empty())
      series.add_word(marks.with_comma);
  }

 private:
  // Beside whole numbers, "92,64" may be a list of two.
  struct Marks {
    bool has_whole = false;
    std::string with_comma;
  };

  std::optional<double> number(std::string_view cell, size_t column) {
    if (std::ranges::none_of(cell, is_digit)) return plain_number(cell);
    if (has_failed_[column] || cell.find_first_not_of("0123456789.,+-eE\u2212") != std::string_view::npos ||
        std::ranges::count(cell, '.') > 1 || (rows_.separator() != ';' && may_group_thousands(cell)))
      return std::nullopt;
    marks_[column].has_whole |= cell != "0" && std::ranges::all_of(cell, is_digit);
    if (rows_.separator() != ';' && cell.find(',') != std::string_view::npos)
      marks_[column].with_comma = cell;
    try {
      const double read = rows_.number_in(cell, column);
      // A comma elsewhere may be a list's, so it cannot show that this point groups thousands.
      return parse_number(cell).value_or(read) == read ? std::optional{read} : std::nullopt;
    } catch (const InputError&) {
      has_failed_[column] = true;
      return std::nullopt;
    }
  }

  FileMeans& means_;
  InputFile file_;
  std::vector<CsvColumn> columns_;
  CsvReader rows_;
  std::vector<bool> has_failed_;  // A refusal is too slow to have in every row.
  std::vector<Marks> marks_;
  size_t count_ = 0;
};

// TableRows passes over some rows that may each stand for a sample: those with no cell filled, and
// whole rows that start with #. Blank lines may end a table of several columns.
bool has_rows_passed_over(std::string_view text, const RowCells& header, const std::string& file) {
  const char separator = separator_of(text, file);
  const auto cells = [&](std::string_view line) { return CsvReader::cells_of(line, separator, file); };
  while (!text.empty() && cells(take_line(text)) != header) continue;
  const bool is_wide = header.size() > 1;
  if (is_wide) text = text.substr(0, text.find_last_not_of("\r\n ") + 1);
  while (!text.empty()) {
    const std::string_view line = take_line(text);
    const bool is_blank = line.find_first_not_of(" \t,;|\"") == std::string_view::npos;
    if (is_blank || (is_wide && trimmed(line).starts_with('#') && cells(line).size() == header.size()))
      return true;
  }
  return false;
}

// Only words tell a total or a failure from a sample, and a gap may be a failure's. So a table of several
// rows has means only if it has neither.
void survey_table(std::string_view text, const RowCells& header, bool has_passed_rows, FileMeans& means) {
  const RowCells names = names_of(header);
  std::vector<Series> columns(header.size());
  std::string last_word, doubt;
  size_t count = 0;
  try {
    for (TableRows rows{text, header, means}; rows.next(); ++count) {
      for (size_t column = columns.size(); column-- > 0;) {
        const size_t words = columns[column].words();
        rows.add_to(columns[column], column);
        if (columns[column].words() > words) last_word = rows.text(column);
      }
    }
    if (has_passed_rows) {
      ++count;
      for (Series& series : columns) series.add_gap();
    }
    if (!last_word.empty() && count > 1)
      doubt = fmt::format("a row with words, such as {}, may be no sample", excerpt(last_word));
  } catch (const InputError& error) {
    doubt = error.what();
    if (means.asked.empty())
      means.notes.push_back(doubt);  // Otherwise `skip` may leave out the row at fault.
  }
  for (size_t column = 0; column < columns.size() && count > 1 && doubt.empty(); ++column) {
    const Series& series = columns[column];
    if (series.numbers() == 0 && series.words() == 0) continue;  // It sets no row apart.
    if (series.gaps() > 0) {
      doubt = fmt::format("a row with nothing under {} may be no sample", excerpt(names[column]));
    } else if (!series.mean()) {
      doubt =
          fmt::format("{} has units that cannot be converted ({})", excerpt(names[column]), series.units());
    }
  }
  for (size_t column = 0; column < columns.size(); ++column) {
    const Series& series = columns[column];
    FileMeans::Found found{
        names[column], series, {.form = NamedMeasure::Form::kColumn, .name = names[column]}};
    if (series.gaps() > 0) found.entry.skip = {""};
    found.doubt = doubt;
    means.found.push_back(std::move(found));
  }
}

std::string without_skipped_rows(std::string_view text, const RowCells& header, const NamedMeasure& entry,
                                 const std::string& file) {
  const auto is_skipped = [&](const std::string& cell) { return !cell.empty() && skips(entry, cell); };
  std::string kept;
  CsvReader::for_rows(text, separator_of(text, file), [&](auto cells, std::string_view written) {
    kept += std::ranges::any_of(cells, is_skipped) && !std::ranges::equal(cells, header) ? "\n" : written;
  });
  return kept;
}

// One that has numbers in just the columns where the first row below the header has them is no title.
bool has_row_above(std::string_view text, const RowCells& header, const std::string& file) {
  const char separator = separator_of(text, file);
  const auto next_row = [&] { return CsvReader::cells_of(take_line(text), separator, file); };
  std::vector<RowCells> above;
  for (RowCells row; !text.empty() && (row = next_row()) != header;)
    if (std::ranges::any_of(row, is_measurement) && !row.front().starts_with('#')) above.push_back(row);
  const RowCells first = next_row();
  return std::ranges::any_of(above, [&](const RowCells& row) {
    return std::ranges::equal(row, first, {}, is_measurement, is_measurement);
  });
}

void read_asked_column(std::string_view text, const RowCells& header, FileMeans::Asked& asked,
                       FileMeans& means) {
  const NamedMeasure& entry = *asked.entry;
  const RowCells names = names_of(header);
  const auto column = static_cast<size_t>(std::ranges::find(names, entry.name) - names.begin());
  if (column == names.size())
    means.refuse(fmt::format("it has no column {}, only {}", excerpt(entry.name), listed_excerpts(names)));
  const std::string kept = without_skipped_rows(text, header, entry, means.file);
  if (has_row_above(kept, header, means.file)) asked.series.add_word("above the header");
  for (TableRows rows{kept, header, means}; rows.next();) rows.add_to(asked.series, column);
}

}  // namespace

void read_app_table(std::string_view text, FileMeans& means) {
  const RowCells header = header_of(text, means);
  if (header.size() > kMostMeasuresInFile)
    means.refuse(fmt::format("it has over {} columns", kMostMeasuresInFile));
  check_quotes(text, means);
  const bool has_passed_rows = has_rows_passed_over(text, header, means.file);
  for (FileMeans::Asked& asked : means.asked) {
    if (asked.entry->form == NamedMeasure::Form::kNone) continue;
    try {
      asked.name = asked.entry->name;
      if (has_passed_rows) asked.series.add_gap();
      read_asked_column(text, header, asked, means);
    } catch (const InputError& error) {
      asked.problem = error.what();
    }
  }
  survey_table(text, header, has_passed_rows, means);
}

}  // namespace skein

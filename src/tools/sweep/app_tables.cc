#include "tools/sweep/app_tables.hh"

#include <fmt/format.h>

#include <algorithm>

#include "base/csv.hh"
#include "base/errors.hh"
#include "base/text.hh"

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

// The first row with a column that `measures` names, or else that is neither a comment nor a title. If that
// holds numbers, a comment above may name them.
RowCells header_of(std::string_view text, const FileMeans& means) {
  const std::vector<std::string_view> lines = first_lines(text);
  const char separator = separator_of(lines, means.file);
  const auto cells = [&](size_t at) {
    return at < lines.size() ? CsvReader::cells_of(lines[at], separator, means.file) : RowCells{};
  };
  for (size_t at = 0; at < lines.size() && !means.asked.empty(); ++at) {
    RowCells row = cells(at);
    const auto is_in_row = [&](const FileMeans::Asked& asked) {
      return !asked.entry->name.empty() && std::ranges::count(row, asked.entry->name) > 0;
    };
    if (std::ranges::any_of(means.asked, is_in_row)) return row;
  }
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

// A table's rows, with its numbers as its own decimal mark has them. What would be refused among a scenario's
// files throws InputError.
class TableRows {
 public:
  TableRows(std::string_view text, const RowCells& header, FileMeans& means)
      : means_(means),
        file_{means.file, text},
        columns_(every_column(header)),
        rows_(file_, columns_),
        has_failed_(header.size()) {}

  bool next() {
    if (rows_.next()) return ++count_ > 0;
    if (count_ == 0) means_.refuse("it has no row below its header");
    for (const std::string& warning : file_.warnings) means_.note(warning.substr(file_.name.size() + 2));
    return false;
  }

  std::string_view text(size_t column) const { return rows_.text(column); }
  void add_to(Series& series, size_t column) {
    series.add_text(text(column), [this, column](std::string_view cell) { return number(cell, column); });
  }

 private:
  std::optional<double> number(std::string_view cell, size_t column) {
    if (std::ranges::none_of(cell, is_digit)) return plain_number(cell);
    if (has_failed_[column] || cell.find_first_not_of("0123456789.,+-eE\u2212") != std::string_view::npos ||
        std::ranges::count(cell, '.') > 1 || (rows_.separator() != ';' && may_group_thousands(cell)))
      return std::nullopt;
    try {
      return rows_.number_in(cell, column);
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
  size_t count_ = 0;
};

// TableRows passes over some rows that may each stand for a sample: those with no cell filled, and
// whole rows that start with #. Blank lines may end a table of several columns.
bool has_rows_passed_over(std::string_view text, const RowCells& header, const std::string& file) {
  const char separator = separator_of(first_lines(text), file);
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
  const char separator = separator_of(first_lines(text), file);
  std::string kept;
  for (std::string_view rest = text; !rest.empty();) {
    const std::string_view before = rest, line = take_line(rest);
    const auto has_cell = [&](const std::string& cell) {
      if (cell.empty() || line.find(cell) == std::string_view::npos) return false;
      const RowCells row = CsvReader::cells_of(line, separator, file);
      return row != header && std::ranges::count(row, cell) > 0;
    };
    kept += std::ranges::any_of(entry.skip, has_cell) ? "\n" : before.substr(0, before.size() - rest.size());
  }
  return kept;
}

void read_asked_column(std::string_view text, const RowCells& header, FileMeans::Asked& asked,
                       FileMeans& means) {
  const NamedMeasure& entry = *asked.entry;
  const RowCells names = names_of(header);
  const auto place_of = [&](const std::string& name) {
    return static_cast<size_t>(std::ranges::find(names, name) - names.begin());
  };
  const size_t column = entry.form == NamedMeasure::Form::kNone ? names.size() : place_of(entry.name);
  const std::string failure = entry.failure.value_or("");
  const size_t failures = failure.empty() ? names.size() : place_of(failure);
  if (!failure.empty() && failures == names.size())
    means.note(fmt::format("it has no column {}, which `failure` names", excerpt(failure)));
  const std::string kept = without_skipped_rows(text, header, entry, means.file);
  for (TableRows rows{kept, header, means}; rows.next();) {
    if (failures < names.size() && is_set_field(rows.text(failures)))
      means.fail(failure, rows.text(failures));
    if (column < names.size()) rows.add_to(asked.series, column);
  }
  if (entry.form != NamedMeasure::Form::kNone && column == names.size())
    means.refuse(fmt::format("it has no column {}, only {}", excerpt(entry.name), listed_excerpts(names)));
}

}  // namespace

void read_app_table(std::string_view text, FileMeans& means) {
  const RowCells header = header_of(text, means);
  if (header.size() > kMostMeasuresInFile)
    means.refuse(fmt::format("it has over {} columns", kMostMeasuresInFile));
  const bool has_passed_rows = has_rows_passed_over(text, header, means.file);
  for (FileMeans::Asked& asked : means.asked) {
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

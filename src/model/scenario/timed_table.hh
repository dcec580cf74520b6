#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/csv.hh"
#include "base/time.hh"
#include "model/scenario/date_time.hh"
#include "model/scenario/section.hh"
#include "model/scenario/subject_check.hh"

namespace skein {

// A CSV file whose rows are moments in order, and whose cells are quantities. A unit may be in the cell, or
// in the heading: `delay_ms` or `delay (ms)`.
class TimedTable {
 public:
  struct Column {
    Words names;  // Messages use the first.
    Range range;
    bool required = false;
    bool is_spare = false;             // It only helps to read another, so nothing is missing if it is empty.
    std::optional<Range> other_range;  // For values whose unit, in the cell or in brackets, belongs to this.
  };

  // `columns` are those besides the time.
  TimedTable(InputFile& file, std::vector<Column> columns, const Subjects& subjects);

  // Moves to the next row. False at the end; a file with no rows is refused.
  bool next();
  // Never before the last row's. Dates, and so times of over a year, count from the first row's.
  Nanos time() const { return time_; }
  bool counts_from_first_row() const { return origin_ > Nanos{0}; }
  // Of the rows so far, if they have dates or Unix times.
  std::optional<DateSpan> dates() const;
  size_t line() const { return reader_.line(); }
  bool has(size_t column) const { return reader_.has(column); }
  // Whether any row has a value there.
  bool is_filled(size_t column) const;
  const std::string& heading(size_t column) const { return reader_.heading(column); }
  std::string_view text(size_t column) const { return reader_.text(column); }
  // Nothing for an empty cell, or a column that the file lacks.
  std::optional<double> value(size_t column) { return value_in(text(column), column); }
  // The same for `text`, a part of the cell.
  std::optional<double> value_in(std::string_view text, size_t column);
  // What the last value that was read measures.
  Dimension last_dimension() const { return last_dimension_; }
  // For a column whose heading gives none. Returns whether it gives none.
  bool assume_unit(size_t column, std::string_view unit);
  const std::vector<ColumnSurvey>& survey() const { return survey_; }
  std::optional<size_t> place_of(size_t column) const { return reader_.place_of(column); }
  std::string_view text_at(size_t place) const { return reader_.text_at(place); }
  // Keeps it out of the warning, at the end, about the columns from which no value was taken.
  void count_as_used(std::string heading) { used_elsewhere_.push_back(std::move(heading)); }
  [[noreturn]] void fail(std::string_view problem) const { reader_.fail(problem); }

 private:
  std::optional<Quantity> unit_in_heading(size_t column);
  void prefer_filled_columns();
  Nanos read_date(std::string_view cell);
  Nanos read_time();
  void check_step(Nanos written, Nanos step);
  void warn_of_unused();

  InputFile& file_;
  std::vector<Column> columns_;  // The date and the time are last.
  CsvReader reader_;
  std::vector<ColumnSurvey> survey_;
  SubjectCheck subject_check_;
  std::vector<std::optional<Quantity>> units_;
  std::vector<bool> is_used_;
  std::vector<std::string> used_elsewhere_;
  Dimension last_dimension_ = Dimension::kTime;
  std::optional<Nanos> origin_;
  Nanos time_{0}, last_step_{0};
  std::optional<bool> has_zone_;  // Of the last row that had a date.
  bool is_unix_time_ = false;     // By the size of its numbers alone.
};

// Names a format that holds no table, such as JSON, and those that are `taken`. Throws InputError.
void refuse_other_format(const InputFile& file, std::string_view taken);

}  // namespace skein

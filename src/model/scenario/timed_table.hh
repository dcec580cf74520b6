#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/csv.hh"
#include "base/time.hh"
#include "model/scenario/section.hh"

namespace skein {

// A CSV file whose rows are moments in order, and whose cells are quantities. A unit may be in the cell, or
// in the heading: `delay_ms` or `delay (ms)`.
class TimedTable {
 public:
  struct Column {
    Words names;  // Messages use the first.
    Range range;
    bool required = false;
    Words later_names;  // Known from scenario format 3 on.
  };

  // `columns` are those besides the time.
  TimedTable(InputFile& file, std::vector<Column> columns);

  // Moves to the next row. False at the end; a file with no rows is refused.
  bool next();
  // Never before the last row's. Dates, and so times of over a year, count from the first row's.
  Nanos time() const { return time_; }
  size_t line() const { return reader_.line(); }
  bool has(size_t column) const { return reader_.has(column); }
  const std::string& heading(size_t column) const { return reader_.heading(column); }
  std::string_view text(size_t column) const { return reader_.text(column); }
  // Nothing for an empty cell, or a column that the file lacks.
  std::optional<double> value(size_t column) { return value_in(text(column), column); }
  // The same for `text`, a part of the cell.
  std::optional<double> value_in(std::string_view text, size_t column);
  // For a column whose heading gives none.
  void assume_unit(size_t column, std::string_view unit);
  [[noreturn]] void fail(std::string_view problem) const { reader_.fail(problem); }

 private:
  std::optional<Quantity> unit_in_heading(size_t column);
  Nanos read_time();

  InputFile& file_;
  std::vector<Column> columns_;  // The date and the time are last.
  CsvReader reader_;
  std::vector<std::optional<Quantity>> units_;
  std::optional<Nanos> origin_;
  Nanos time_{0};
  bool is_unix_time_ = false;  // By the size of its numbers alone.
};

}  // namespace skein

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
  };

  // `columns` are those besides the time.
  TimedTable(InputFile& file, std::vector<Column> columns);

  // Moves to the next row. False at the end; a file with no rows is refused.
  bool next();
  // Times of over a year are dates, and count from the first row's.
  Nanos time() const { return time_; }
  size_t line() const { return reader_.line(); }
  bool has(size_t column) const { return reader_.has(column); }
  // Nothing for an empty cell, or a column that the file lacks.
  std::optional<double> value(size_t column);
  [[noreturn]] void fail(std::string_view problem) const { reader_.fail(problem); }

 private:
  std::optional<Quantity> unit_in_heading(size_t column);

  InputFile& file_;
  std::vector<Column> columns_;  // The time is last.
  CsvReader reader_;
  std::vector<std::optional<Quantity>> units_;
  std::optional<double> origin_ns_;
  Nanos time_{-1};
};

}  // namespace skein

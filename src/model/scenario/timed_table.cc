#include "model/scenario/timed_table.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/date_time.hh"
#include "model/scenario/heading.hh"

namespace skein {
namespace {

double amount(std::string_view quantity) { return parse_quantity(quantity).value().value; }

constexpr Range kTimes{Dimension::kTime, "0 s", "36500 d"};

std::vector<TimedTable::Column> with_time(std::vector<TimedTable::Column> columns, int format) {
  columns.push_back({{}, kTimes, false, {"date"}});
  columns.push_back({{"time", "timestamp", "t"},
                     kTimes,
                     true,
                     {"datetime", "time_utc", "timestamp_utc", "datetime_utc", "utc"}});
  for (TimedTable::Column& column : columns) {
    if (format > 2)
      column.names.insert(column.names.end(), column.later_names.begin(), column.later_names.end());
  }
  return columns;
}

// The unit in which `number` is a Unix time between 2001 and 2065.
std::optional<std::string_view> unit_of_unix_time(double number) {
  for (const std::string_view unit : {"s", "ms", "us", "ns"}) {
    if (number >= 1e9 && number < 3e9) return unit;
    number /= 1000;
  }
  return std::nullopt;
}

struct HeadingMatch {
  Heading heading;
  size_t name = 0;  // Among the column's.
};

std::optional<HeadingMatch> match_heading(std::string_view heading, const TimedTable::Column& column,
                                          int format) {
  const auto read = format > 2 ? read_heading : read_heading_of_format_2;
  for (size_t name = 0; name < column.names.size(); ++name) {
    if (const auto found = read(heading, column.names[name], column.range)) return HeadingMatch{*found, name};
  }
  return std::nullopt;
}

// Where the headings are that fit `column` best: those with a unit, then by their name, then the finest.
std::vector<size_t> best_places(std::span<const std::string> headings, const TimedTable::Column& column,
                                int format) {
  std::map<std::tuple<bool, size_t, double>, std::vector<size_t>> ranked;
  for (size_t place = 0; place < headings.size(); ++place) {
    const std::optional<HeadingMatch> match = match_heading(headings[place], column, format);
    if (!match) continue;
    const std::optional<Quantity>& unit = match->heading.unit;
    // Format 2 takes first a heading that is only a name, outside its brackets.
    const bool is_second_best =
        format > 2 ? !unit : heading_key(headings[place]) != heading_key(column.names[match->name]);
    ranked[{is_second_best, match->name, unit ? unit->value : 0}].push_back(place);
  }
  return ranked.empty() ? std::vector<size_t>{} : ranked.begin()->second;
}

// `columns` must outlive the answer.
std::vector<CsvColumn> csv_columns(const std::vector<TimedTable::Column>& columns, int format) {
  std::vector<CsvColumn> csv;
  csv.reserve(columns.size());
  for (const TimedTable::Column& column : columns) {
    csv.push_back(
        {.headings = column.names,
         .required = column.required,
         .may_be_large = column.range.dimension != Dimension::kAngle,
         .find = [&column, format](auto headings) { return best_places(headings, column, format); }});
  }
  return csv;
}

}  // namespace

TimedTable::TimedTable(InputFile& file, std::vector<Column> columns)
    : file_(file),
      columns_(with_time(std::move(columns), file.format)),
      reader_(file, csv_columns(columns_, file.format)) {
  for (size_t column = 0; column < columns_.size(); ++column)
    units_.push_back(has(column) && column != columns_.size() - 2 ? unit_in_heading(column) : std::nullopt);
}

std::optional<Quantity> TimedTable::unit_in_heading(size_t column) {
  const std::string& text = reader_.heading(column);
  const Dimension dimension = columns_[column].range.dimension;
  const Heading heading = match_heading(text, columns_[column], file_.format).value().heading;
  if (!heading.is_clear) {
    throw InputError(fmt::format("{}: the unit in {} is unknown, or there are two; write {}", file_.name,
                                 excerpt(text), how_to_write(dimension)));
  }
  if (const auto meant = match_heading(text, columns_[column], kScenarioFormat);
      !meant || meant->heading != heading)
    file_.warn_of_format(fmt::format("the heading {} loses its letter case and its signs", excerpt(text)));
  if (!heading.unit && (dimension == Dimension::kAngle || dimension == Dimension::kFraction))
    return Quantity{1, dimension};
  return heading.unit;
}

void TimedTable::assume_unit(size_t column, std::string_view unit) {
  if (!units_[column]) units_[column] = parse_quantity(fmt::format("1 {}", unit));
}

std::optional<double> TimedTable::value_in(std::string_view text, size_t column) {
  const Range& range = columns_[column].range;
  if (text.empty() && !columns_[column].required) return std::nullopt;
  std::optional<Quantity> quantity = parse_quantity(text);
  if (const std::optional<Quantity>& unit = units_[column]; !quantity && unit)
    quantity = Quantity{reader_.number_in(text, column) * unit->value, unit->dimension};
  if (!quantity || quantity->dimension != range.dimension) {
    fail(fmt::format("{} under {} needs a unit, there or in brackets in the heading; write {}", excerpt(text),
                     excerpt(reader_.heading(column)), how_to_write(range.dimension)));
  }
  if (quantity->value < amount(range.least) || quantity->value > amount(range.most)) {
    fail(fmt::format("{} under {} is not from {} to {}; check its unit", excerpt(text),
                     excerpt(reader_.heading(column)), range.least, range.most));
  }
  return quantity->value;
}

Nanos TimedTable::read_time() {
  const size_t column = columns_.size() - 1;
  const std::string_view cell = text(column);
  if (cell.find_first_of(":/") != std::string_view::npos || std::ranges::count(cell, '-') > 1) {
    std::optional<OrbitTime> moment = parse_date_time(cell);
    if (!moment) moment = parse_date_time(fmt::format("{} {}", text(column - 1), cell));
    if (!moment) {
      fail(fmt::format(
          "{} is not a date and time like 2026-01-31T10:00:00Z; write the year first, and the seconds",
          excerpt(cell)));
    }
    return moment->time_since_epoch();
  }
  if (!origin_ && !units_[column]) {
    if (const auto unit = unit_of_unix_time(parse_number(cell.substr(0, cell.find(','))).value_or(0))) {
      assume_unit(column, *unit);
      is_unix_time_ = true;
    }
  }
  return Nanos{std::llround(value(column).value())};
}

bool TimedTable::next() {
  if (!reader_.next()) {
    if (!origin_) throw InputError(fmt::format("{} has no rows below its header", file_.name));
    if (const std::vector<std::string> unread = reader_.unread_headings(); !unread.empty())
      file_.warn(fmt::format("these columns are not used: {}", listed_excerpts(unread)));
    return false;
  }
  const Nanos written = read_time();
  if (!origin_) origin_ = written > std::chrono::days{365} ? written : Nanos{0};
  const Nanos time = written - *origin_;
  if (time < time_) fail("this time is not after the row before; sort the rows");
  // Microseconds since boot can look like Unix seconds.
  if (is_unix_time_ && time - time_ > std::chrono::hours{1})
    fail("as a Unix time, this is over an hour after the row before; put the times' unit in their heading");
  time_ = time;
  return true;
}

}  // namespace skein

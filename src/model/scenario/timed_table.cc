#include "model/scenario/timed_table.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/heading.hh"

namespace skein {
namespace {

double amount(std::string_view quantity) { return parse_quantity(quantity).value().value; }

std::vector<TimedTable::Column> with_time(std::vector<TimedTable::Column> columns) {
  columns.push_back({{"time", "timestamp", "t"}, {Dimension::kTime, "0 s", "36500 d"}, true});
  return columns;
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
      columns_(with_time(std::move(columns))),
      reader_(file, csv_columns(columns_, file.format)) {
  for (size_t column = 0; column < columns_.size(); ++column)
    units_.push_back(has(column) ? unit_in_heading(column) : std::nullopt);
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

std::optional<double> TimedTable::value(size_t column) {
  const std::string_view text = has(column) ? reader_.text(column) : "";
  const Range& range = columns_[column].range;
  if (text.empty() && !columns_[column].required) return std::nullopt;
  std::optional<Quantity> quantity = parse_quantity(text);
  if (const std::optional<Quantity>& unit = units_[column]; !quantity && unit)
    quantity = Quantity{reader_.number(column) * unit->value, unit->dimension};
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

bool TimedTable::next() {
  if (!reader_.next()) {
    if (!origin_ns_) throw InputError(fmt::format("{} has no rows below its header", file_.name));
    if (const std::vector<std::string> unread = reader_.unread_headings(); !unread.empty())
      file_.warn(fmt::format("these columns are not used: {}", listed_excerpts(unread)));
    return false;
  }
  const double time_ns = value(columns_.size() - 1).value();
  if (!origin_ns_) origin_ns_ = time_ns > amount("365 d") ? time_ns : 0;
  const Nanos time{std::llround(time_ns - *origin_ns_)};
  if (time <= time_) fail("this time is not after the row before; sort the rows, and give each time once");
  time_ = time;
  return true;
}

}  // namespace skein

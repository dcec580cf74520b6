#include "model/scenario/timed_table.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <regex>
#include <tuple>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/heading.hh"
#include "model/scenario/migration_readers.hh"
#include "model/scenario/suggest.hh"

namespace skein {
namespace {

double amount(std::string_view quantity) { return parse_quantity(quantity).value().value; }

constexpr Range kTimes{Dimension::kTime, "0 s", "36500 d"};

std::vector<TimedTable::Column> with_time(std::vector<TimedTable::Column> columns, const InputFile& file) {
  columns.push_back({.names = {"date"}, .range = kTimes, .is_spare = true});
  columns.push_back(
      {{"time", "timestamp", "t", "datetime", "time_utc", "timestamp_utc", "datetime_utc", "utc"},
       kTimes,
       true});
  for (TimedTable::Column& column : columns) column.names = file.known(column.names);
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

// Everywhere that is between midnight and five, in spring or autumn.
bool is_when_clocks_change(Nanos local_time) {
  const auto day = std::chrono::floor<std::chrono::days>(local_time);
  const unsigned month{std::chrono::year_month_day{std::chrono::sys_days{day}}.month()};
  return local_time - day < std::chrono::hours{5} &&
         (month == 3 || month == 4 || (month >= 9 && month <= 11));
}

struct HeadingMatch {
  Heading heading;
  size_t name = 0;  // Among the column's.
};

std::optional<HeadingMatch> match_heading(std::string_view heading, const TimedTable::Column& column,
                                          const InputFile& file) {
  const auto read = file.follows(Rule::kUnitsAsWritten) ? read_heading : read_earlier_heading;
  for (size_t name = 0; name < column.names.size(); ++name) {
    if (const auto found = read(heading, column.names[name], column.range)) return HeadingMatch{*found, name};
  }
  return std::nullopt;
}

// Where the headings are that fit `column` best: those with a unit, then by their name, then the finest.
std::vector<size_t> best_places(std::span<const std::string> headings, const TimedTable::Column& column,
                                const InputFile& file) {
  std::map<std::tuple<bool, size_t, double>, std::vector<size_t>> ranked;
  for (size_t place = 0; place < headings.size(); ++place) {
    const std::optional<HeadingMatch> match = match_heading(headings[place], column, file);
    if (!match) continue;
    const std::optional<Quantity>& unit = match->heading.unit;
    // Without the rule, a heading comes first that is only a name, outside its brackets.
    const bool is_second_best = file.follows(Rule::kUnitsAsWritten)
                                    ? !unit
                                    : heading_key(headings[place]) != heading_key(column.names[match->name]);
    ranked[{is_second_best, match->name, unit ? unit->value : 0}].push_back(place);
  }
  return ranked.empty() ? std::vector<size_t>{} : ranked.begin()->second;
}

// Both must outlive the answer.
std::vector<CsvColumn> csv_columns(const std::vector<TimedTable::Column>& columns, const InputFile& file) {
  std::vector<CsvColumn> csv;
  csv.reserve(columns.size());
  for (const TimedTable::Column& column : columns) {
    csv.push_back({.headings = column.names,
                   .required = column.required,
                   .may_be_large = column.range.dimension != Dimension::kAngle,
                   .find = [&column, &file](auto headings) { return best_places(headings, column, file); }});
  }
  return csv;
}

}  // namespace

void refuse_other_format(const InputFile& file, std::string_view taken) {
  static const std::regex json{R"(^(\[\s*)*(\{\s*"[^"]*"\s*:|\[\s*\[))"};
  static const std::regex nmea{R"((^|\n)\$[A-Z]{2}(GGA|RMC|GLL),)"};
  const std::string start{trimmed(plain_text(file.bytes, file.name)).substr(0, 2000)};
  for (const auto& [pattern, format] : {std::pair{&json, "JSON or GeoJSON"}, std::pair{&nmea, "NMEA"}}) {
    if (std::regex_search(start, *pattern))
      throw InputError(
          fmt::format("{} is {}, which is not read here; convert it to {}", file.name, format, taken));
  }
}

TimedTable::TimedTable(InputFile& file, std::vector<Column> columns, const Subjects& subjects)
    : file_(file),
      columns_(with_time(std::move(columns), file)),
      reader_(file, csv_columns(columns_, file)),
      survey_(reader_.survey()),
      subject_check_(subjects, survey_),
      is_used_(columns_.size()) {
  prefer_filled_columns();
  for (size_t column = 0; column < columns_.size(); ++column)
    units_.push_back(has(column) && column != columns_.size() - 2 ? unit_in_heading(column) : std::nullopt);
}

bool TimedTable::is_filled(size_t column) const {
  const std::optional<size_t> place = reader_.place_of(column);
  return place && !survey_[*place].values.empty();
}

void TimedTable::prefer_filled_columns() {
  std::vector<std::string> filled;
  filled.reserve(survey_.size());
  for (const ColumnSurvey& column : survey_) filled.push_back(column.values.empty() ? "" : column.heading);
  for (size_t column = 0; column < columns_.size(); ++column) {
    if (!has(column) || is_filled(column)) continue;
    const std::vector<size_t> places = best_places(filled, columns_[column], file_);
    if (places.empty()) continue;
    if (!file_.applies(Rule::kFilledColumns,
                       fmt::format("{} is read in place of {}", excerpt(heading(column)),
                                   excerpt(filled[places.front()]))))
      continue;
    reader_.move_column(column, places.front());
    survey_[places.front()].is_read = true;
  }
}

std::optional<Quantity> TimedTable::unit_in_heading(size_t column) {
  const std::string& text = reader_.heading(column);
  const Dimension dimension = columns_[column].range.dimension;
  const Heading heading = match_heading(text, columns_[column], file_).value().heading;
  if (!heading.is_clear) {
    throw InputError(fmt::format("{}: the unit in {} is unknown, or there are two; write {}", file_.name,
                                 excerpt(text), how_to_write(dimension)));
  }
  if (const auto meant = match_heading(text, columns_[column], InputFile{});
      !meant || meant->heading != heading)
    file_.applies(Rule::kUnitsAsWritten, excerpt(text));
  if (!heading.unit && (dimension == Dimension::kAngle || dimension == Dimension::kFraction))
    return Quantity{1, dimension};
  return heading.unit;
}

bool TimedTable::assume_unit(size_t column, std::string_view unit) {
  if (units_[column]) return false;
  units_[column] = parse_quantity(fmt::format("1 {}", unit));
  return true;
}

std::optional<double> TimedTable::value_in(std::string_view text, size_t column) {
  if (text.empty() && !columns_[column].required) return std::nullopt;
  is_used_[column] = true;
  std::optional<Quantity> quantity = parse_quantity(text);
  if (const std::optional<Quantity>& unit = units_[column]; !quantity && unit)
    quantity = Quantity{reader_.number_in(text, column) * unit->value, unit->dimension};
  const std::optional<Range>& other = columns_[column].other_range;
  const Range& range =
      quantity && other && quantity->dimension == other->dimension ? *other : columns_[column].range;
  last_dimension_ = range.dimension;
  if (!quantity || quantity->dimension != range.dimension) {
    fail(why_no_quantity(text, heading(column), units_[column], range.dimension));
  }
  if (quantity->value < amount(range.least) || quantity->value > amount(range.most)) {
    fail(fmt::format("{} under {} is not from {} to {}; {}", excerpt(text), excerpt(reader_.heading(column)),
                     range.least, range.most,
                     range.dimension == Dimension::kFraction
                         ? "with no unit it is a fraction of 1, so put (%) in the heading for percent"
                         : "check its unit"));
  }
  return quantity->value;
}

Nanos TimedTable::read_date(std::string_view cell) {
  const size_t date = columns_.size() - 2;
  std::string whole{cell};
  std::optional<OrbitTime> moment = parse_date_time(whole);
  if (!moment && !text(date).empty()) {
    whole = fmt::format("{} {}", text(date), cell);
    moment = parse_date_time(whole);
    is_used_[date] = true;
  }
  if (!moment) {
    fail(fmt::format(
        "{} is not a date and time like 2026-01-31T10:00:00Z; write the year first, and the seconds",
        excerpt(whole)));
  }
  const bool has_zone = names_zone(whole) || lower_case(heading(date + 1)).find("utc") != std::string::npos;
  // A Z that was left out is harmless, so only a leap shows that the zone mattered.
  if (has_zone_ && has_zone != has_zone_ && origin_ &&
      std::chrono::abs(moment->time_since_epoch() - *origin_ - time_) >= std::chrono::minutes{30})
    file_.reject(Flaw::kClockLeap,
                 fmt::format("of line {} and the row before, only one has a time zone; give both", line()));
  has_zone_ = has_zone;
  return moment->time_since_epoch();
}

Nanos TimedTable::read_time() {
  const size_t column = columns_.size() - 1;
  const std::string_view cell = text(column);
  is_used_[column] = true;
  if (cell.find_first_of(":/") != std::string_view::npos || std::ranges::count(cell, '-') > 1 ||
      cell.find('T') == std::string_view{"20260131"}.size())
    return read_date(cell);
  if (!origin_ && !units_[column]) {
    if (const auto unit = unit_of_unix_time(parse_number(cell.substr(0, cell.find(','))).value_or(0))) {
      assume_unit(column, *unit);
      is_unix_time_ = true;
    }
  }
  const Nanos time{std::llround(value(column).value())};
  for (size_t place = 0; is_unix_time_ && !origin_ && place < survey_.size(); ++place) {
    const std::optional<OrbitTime> date = parse_date_time(text_at(place));
    if (date && std::chrono::abs(date->time_since_epoch() - time) < std::chrono::days{1})
      is_unix_time_ = false;
  }
  return time;
}

void TimedTable::check_step(Nanos written, Nanos step) {
  const std::string_view remedy = "write the times in UTC, or with their offsets";
  const bool may_be_local = has_zone_ == false && is_when_clocks_change(written);
  if (step < Nanos{0}) {
    fail(may_be_local && step >= -std::chrono::hours{1}
             ? fmt::format("this time is not after the row before; if the clocks went back, {}", remedy)
             : "this time is not after the row before; sort the rows");
  }
  // Microseconds since boot can look like Unix seconds.
  if (is_unix_time_ && step > std::chrono::hours{1})
    fail("as a Unix time, this is over an hour after the row before; put the times' unit in their heading");
  if (step > std::chrono::days{365}) {
    file_.reject(Flaw::kClockLeap,
                 fmt::format("line {} is over a year after the row before; remove the rows whose clock was "
                             "not set, and write all times alike",
                             line()));
  }
  const Nanos past_an_hour = step - std::chrono::hours{1};
  if (may_be_local && past_an_hour > Nanos{0} && past_an_hour <= std::chrono::minutes{15} &&
      last_step_ < std::chrono::minutes{30}) {
    file_.reject(Flaw::kClockLeap,
                 fmt::format("line {} skips an hour, as local time does when the clocks go forward; {}",
                             line(), remedy));
  }
  last_step_ = step;
}

void TimedTable::warn_of_unused() {
  std::vector<std::string> unused = reader_.unread_headings();
  for (size_t column = 0; column < columns_.size(); ++column) {
    if (is_filled(column) && !is_used_[column]) unused.push_back(heading(column));
  }
  for (const std::string& used : used_elsewhere_) std::erase(unused, used);
  std::vector<std::string> empty;
  for (size_t column = 0; column < columns_.size(); ++column) {
    if (has(column) && !is_filled(column) && !columns_[column].is_spare) empty.push_back(heading(column));
  }
  if (!empty.empty()) file_.warn(fmt::format("these columns are empty: {}", listed_excerpts(empty)));
  if (!unused.empty()) file_.warn(fmt::format("these columns are not used: {}", listed_excerpts(unused)));
}

bool TimedTable::next() {
  if (!reader_.next()) {
    if (!origin_) throw InputError(fmt::format("{} has no rows below its header", file_.name));
    warn_of_unused();
    return false;
  }
  subject_check_.check(file_, reader_);
  const Nanos written = read_time();
  if (origin_) {
    check_step(written, written - *origin_ - time_);
  } else {
    // A logger whose clock was never set counts from 1970, and its times are then taken as they are.
    origin_ = written > std::chrono::days{365} ? written : Nanos{0};
    if (written < Nanos{0}) fail("this date is before 1970; check the clock that wrote it");
  }
  time_ = written - *origin_;
  return true;
}

std::optional<DateSpan> TimedTable::dates() const {
  if (!origin_ || *origin_ == Nanos{0} || (!has_zone_ && unit_of_unix_time(to_seconds(*origin_)) != "s"))
    return std::nullopt;
  return DateSpan{OrbitTime{*origin_}, OrbitTime{*origin_ + time_}, has_zone_.value_or(true)};
}

}  // namespace skein

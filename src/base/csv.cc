#include "base/csv.hh"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <utility>

#include "base/errors.hh"
#include "base/text.hh"

namespace skein {
namespace {

constexpr size_t kMostTitleRows = 50;
constexpr size_t kMostFields = 16'384;
constexpr std::string_view kSeparators = ",;\t| ";
constexpr std::array kSpreadsheetErrors{"#DIV/0!", "#N/A", "#NAME?", "#NULL!", "#NUM!", "#REF!", "#VALUE!"};

constexpr std::array kTotals{"total", "totals", "grandtotal", "sum", "average"};
// None of these names a place, in whichever row it stands.
constexpr std::array kSureTotals{"total", "totals", "subtotal", "grandtotal"};

// Columns that may well be empty in every row.
constexpr std::array kRemarks{"error", "err",   "failure", "warning",  "reason", "message", "msg",
                              "note",  "notes", "comment", "comments", "remark", "remarks"};

bool is_among(std::string_view label, std::span<const char* const> words) {
  return !label.empty() && !is_digit(label.front()) && std::ranges::count(words, heading_key(label)) > 0;
}

// "3,600" or "3.600", but not "0,600" or "3,60". `mark` is the place of the first point or comma.
bool could_group_thousands(std::string_view digits, size_t mark) {
  return mark >= 1 && mark <= 3 && digits.front() != '0' && digits.size() == mark + 4 &&
         std::ranges::all_of(digits.substr(mark + 1), is_digit);
}

// The digits of "35,676,000", if `separator` parts them into thousands.
std::optional<std::string> ungrouped(std::string_view text, std::string_view separator) {
  const size_t first = text.find(separator);
  if (first < 1 || first > 3 || text.front() == '0') return std::nullopt;
  std::string digits{text.substr(0, first)};
  for (text.remove_prefix(first); text.starts_with(separator); text.remove_prefix(separator.size() + 3)) {
    if (text.size() < separator.size() + 3) return std::nullopt;
    digits += text.substr(separator.size(), 3);
  }
  if (!std::ranges::all_of(digits, is_digit) || (!text.empty() && text.front() != '.' && text.front() != ','))
    return std::nullopt;
  return digits.append(text);
}

// In "lat (deg) loss %" the spaces before the units part no columns.
void join_units(std::vector<std::string>& words) {
  std::vector<std::string> headings;
  for (std::string& word : words) {
    if (!headings.empty() && (word == "%" || word.find_first_of("([") == 0)) {
      headings.back() += " " + word;
    } else {
      headings.push_back(std::move(word));
    }
  }
  words = std::move(headings);
}

}  // namespace

void ColumnSurvey::add(std::string_view cell) {
  if (!cell.empty() && !is_full() && std::ranges::count(values, cell) == 0) values.emplace_back(cell);
}

std::string heading_key(std::string_view heading) {
  std::string key;
  // A whole header, split at the wrong separator, must not pass for its first heading.
  if (heading.find_first_of(",;\t|", heading.find_first_of(")]")) != std::string_view::npos) return key;
  for (const unsigned char c : heading.substr(0, heading.find_first_of("(["))) {
    if (std::isalnum(c) != 0) key += static_cast<char>(std::tolower(c));
  }
  return key;
}

std::vector<size_t> places_of(const CsvColumn& column, std::span<const std::string> headings) {
  if (column.find) return column.find(headings);
  std::vector<size_t> places;
  for (const std::string_view heading : column.headings) {
    const std::string key = heading_key(heading);
    // Brackets, or letters beyond ASCII, may be all that tells two headings apart.
    const bool goes_by_spelling = key.empty() || heading.find_first_of("([") != std::string_view::npos;
    for (size_t at = 0; at < headings.size(); ++at) {
      if (goes_by_spelling ? headings[at] == heading : heading_key(headings[at]) == key) places.push_back(at);
    }
    if (!places.empty()) break;
  }
  return places;
}

CsvReader::CsvReader(std::string_view text, std::string_view file_name, std::span<const CsvColumn> columns)
    : file_name_(file_name) {
  open(text, columns, {});
}

CsvReader::CsvReader(InputFile& file, std::span<const CsvColumn> columns, std::string_view other_remedy)
    : file_name_(file.name), file_(&file), has_comments_(file.follows(Rule::kComments)) {
  open(file.bytes, columns, other_remedy);
}

std::vector<std::string> CsvReader::cells_of(std::string_view line, char separator,
                                             std::string_view file_name) {
  CsvReader reader{file_name};
  reader.rewind(line, separator);
  reader.read_row();
  return std::move(reader.fields_);
}

void CsvReader::for_rows(std::string_view text, char separator,
                         const std::function<void(std::span<const std::string>, std::string_view)>& take) {
  CsvReader reader{""};
  for (reader.rewind(text, separator); reader.read_row(); text = reader.rest_)
    take(std::span{reader.fields_}.first(reader.field_count_),
         text.substr(0, text.size() - reader.rest_.size()));
}

void CsvReader::open(std::string_view text, std::span<const CsvColumn> columns,
                     std::string_view other_remedy) {
  text = plain_text(text, file_name_);
  std::vector<std::string_view> missing;
  for (const CsvColumn& column : columns) {
    column_names_.emplace_back(column.headings.empty() ? "" : column.headings.front());
    may_be_large_.push_back(column.may_be_large);
    if (column.required) missing.push_back(column.headings.front());
  }
  point_doubts_.resize(columns.size());
  const std::string example = fmt::to_string(fmt::join(missing, ","));
  const bool by_position =
      std::ranges::any_of(columns, [](const auto& each) { return each.position.has_value(); });
  std::string_view start = trimmed(text);
  std::string found = fmt::format("the file starts {}", excerpt(take_line(start)));
  for (const char separator : kSeparators) {
    rewind(text, separator);
    if (by_position ? find_first_row(columns) : find_header(columns, missing, found)) return;
  }
  row_line_ = 1;
  if (by_position) fail(fmt::format("no row has numbers in those columns, which count from 1; {}", found));
  fail(fmt::format("no header row names {}; {}. Start it with a row such as \"{}\"{}",
                   fmt::join(missing, ", "), found, example, other_remedy));
}

void CsvReader::rewind(std::string_view text, char separator) {
  rest_ = text;
  next_line_ = 1;
  separator_ = separator;
}

bool CsvReader::find_header(std::span<const CsvColumn> columns, std::vector<std::string_view>& fewest_missing,
                            std::string& likeliest_header) {
  for (size_t row = 0; row <= kMostTitleRows && read_row(); ++row) {
    std::vector<std::string> headings(fields_.data(), fields_.data() + field_count_);
    if (separator_ == ' ') {
      // If spaces were taken as separators, a title or a header of another format would split into words that
      // pass for headings.
      const auto is_prose = [](const std::string& word) {
        return word.find_first_of(",;\t|") != std::string::npos;
      };
      if (std::ranges::any_of(headings, is_prose)) return false;
      if (headings.front() == "#") headings.erase(headings.begin());
      if (file_ != nullptr && file_->follows(Rule::kUnitsAsWritten)) join_units(headings);
    }
    std::vector<std::string_view> missing, repeated;
    places_.clear();
    for (const CsvColumn& column : columns) {
      const std::vector<size_t> places = places_of(column, headings);
      places_.push_back(places.empty() ? std::nullopt : std::optional(places.front()));
      if (places.empty() && column.required) missing.push_back(column.headings.front());
      if (places.size() > 1) repeated.push_back(column.headings.front());
    }
    if (missing.empty()) {
      if (!repeated.empty()) fail(fmt::format("two columns are named {}; remove one", repeated.front()));
      header_ = std::move(headings);
      header_width_ = header_.size();
      written_header_width_ = field_count_;
      for (size_t column = 0; column < places_.size(); ++column) {
        if (const auto place = places_[column]) column_names_[column] = header_[*place];
      }
      for (size_t place = 0; place < header_width_; ++place) {
        if (file_ != nullptr && std::ranges::count(places_, place) == 0) blank_places_.push_back(place);
      }
      return true;
    }
    if (missing.size() < fewest_missing.size()) {
      fewest_missing = missing;
      likeliest_header = fmt::format("line {} has {}", row_line_, listed_excerpts(headings));
    }
  }
  return false;
}

// Stops before the first row that has a digit in every required column. Those above it are titles, as long as
// they have none in any.
bool CsvReader::find_first_row(std::span<const CsvColumn> columns) {
  places_.clear();
  for (const CsvColumn& column : columns) places_.push_back(column.position);
  std::vector<std::string> titles = column_names_;
  for (size_t row = 0; row <= kMostTitleRows; ++row) {
    const std::string_view before = rest_;
    if (!read_row()) break;
    size_t required = 0, with_digits = 0;
    for (size_t column = 0; column < columns.size(); ++column) {
      required += columns[column].required ? 1 : 0;
      with_digits += columns[column].required && std::ranges::any_of(text(column), is_digit) ? 1 : 0;
    }
    if (with_digits == 0 || fields_[0].starts_with('#')) {
      const auto has_title = [&](const CsvColumn& column) {
        return !column.required || !text_at(column.position.value_or(field_count_)).empty();
      };
      if (!std::ranges::all_of(columns, has_title)) continue;
      for (size_t column = 0; column < columns.size(); ++column) {
        if (!text(column).empty()) titles[column] = text(column);
      }
      continue;
    }
    // In "52,1;13,2" the commas are decimal marks.
    const std::string_view line = before.substr(0, before.size() - rest_.size());
    const auto splits = [](const std::string& field) {
      return field.find_first_of(";\t") != std::string::npos;
    };
    if (with_digits < required || (separator_ == ',' && line.find('"') == std::string_view::npos &&
                                   std::any_of(fields_.data(), fields_.data() + field_count_, splits)))
      return false;
    column_names_ = std::move(titles);
    header_width_ = field_count_;
    for (const CsvColumn& column : columns)
      header_width_ = std::max(header_width_, column.position.value_or(0) + 1);
    rest_ = before;
    next_line_ = row_line_;
    return true;
  }
  return false;
}

bool CsvReader::next() {
  while (!rest_.empty()) {
    if (skip_comment()) continue;
    const bool is_quoted = trimmed(rest_.substr(0, 16)).starts_with('"');
    const char last = rest_.back();
    read_row();
    if (quote_left_open_) fail("a quote opens here and never closes");
    const size_t written = field_count_;
    while (field_count_ > 0 && fields_[field_count_ - 1].empty()) --field_count_;
    if (field_count_ == 0) continue;
    if (fields_[0].starts_with('#') && (!has_comments_ || field_count_ == 1)) {
      if (field_count_ < header_width_) continue;
      if (file_ != nullptr && !is_quoted) hash_lines_.push_back(fmt::to_string(row_line_));
    }
    if (field_count_ > header_width_) {
      fail(fmt::format("this row has {} values and the {} has {}; put quotes round a value that holds '{}'",
                       field_count_, header_.empty() ? "first" : "header", header_width_, separator_));
    }
    if (file_ != nullptr) {
      check_width(separator_ == ' ' ? field_count_ : written, !rest_.empty() || last == '\n' || last == '\r');
      if (separator_ != ' ' && !header_.empty()) check_for_shift(written);
      check_for_total();
    }
    const auto past_row = std::ranges::lower_bound(blank_places_, field_count_);
    const auto is_filled = [&](size_t place) {
      return !fields_[place].empty() && parse_number(fields_[place]) != 0.0;
    };
    blank_places_.erase(std::remove_if(blank_places_.begin(), past_row, is_filled), past_row);
    return true;
  }
  report_doubts();
  return false;
}

void CsvReader::check_width(size_t width, bool has_line_end) {
  if (width >= header_width_) return;
  const bool lacks_column = std::ranges::any_of(places_, [&](const auto& place) { return place >= width; });
  const bool may_be_cut = !has_line_end && (lacks_column || std::ranges::count(places_, width - 1) > 0);
  // Between spaces an empty cell leaves no trace, so those after it move left.
  const bool may_be_shifted = lacks_column && separator_ == ' ';
  if ((may_be_cut || may_be_shifted) && short_row_.empty()) {
    short_line_ = row_line_;
    short_row_ = fmt::format("line {} has {} of the {} values, and {}", row_line_, width, header_width_,
                             may_be_shifted ? "spaces do not show which are missing; part them with commas"
                                            : "no ending, so it may be cut short; complete or remove it");
  } else if (lacks_column) {
    short_lines_.push_back(fmt::to_string(row_line_));
  }
}

// A separator too many may only end its row. But if it stands within a value, it pushes an empty last cell
// out. That is likely if other rows have such a cell, or if a space follows this separator alone.
void CsvReader::check_for_shift(size_t width) {
  if (width <= written_header_width_) {
    may_be_shifted_ |= width >= header_width_ && field_count_ < width;
    return;
  }
  check_for_split_number();
  if (wide_line_ == 0) wide_line_ = row_line_;
  bool has_spaced = false, has_unspaced = false;
  for (size_t place = 1; place < field_count_; ++place) {
    const bool is_spaced = unquoted_[place].starts_with(' ');
    has_spaced |= is_spaced && !fields_[place].empty();
    has_unspaced |= !is_spaced && !unquoted_[place].empty();
  }
  may_be_shifted_ |= has_spaced && has_unspaced;
}

// With no other row to compare, only what the cells hold tells a split number from a separator that ends the
// row. The first column is taken for a key or a time.
void CsvReader::check_for_split_number() {
  if (wide_line_ == 0 && separator_ == ',') {
    for (size_t place = 1; place + 1 < field_count_; ++place) {
      const auto column = static_cast<size_t>(std::ranges::find(places_, place) - places_.begin());
      if (column == places_.size() || may_be_large_[column]) split_places_.push_back(place);
    }
  }
  std::erase_if(split_places_, [&](size_t place) {
    if (place + 1 >= field_count_) return true;
    std::string_view high = trimmed(unquoted_[place]);
    const std::string_view low = unquoted_[place + 1].substr(0, unquoted_[place + 1].find('.'));
    if (high.starts_with('-')) high.remove_prefix(1);
    return !std::ranges::all_of(high, is_digit) ||
           !could_group_thousands(fmt::format("{},{}", high, low), high.size());
  });
  if (stray_line_ == 0 && field_count_ > 1 && is_among(header_[field_count_ - 1], kRemarks) &&
      parse_number(trimmed(unquoted_[field_count_ - 1])).value_or(0) != 0)
    stray_line_ = row_line_;
}

void CsvReader::check_for_total() {
  if (!std::exchange(has_row_above_, true)) return;
  total_line_ = is_among(fields_[0], kTotals) ? row_line_ : 0;
  for (size_t place = 0; place < field_count_; ++place) {
    if (fields_[place].empty()) continue;
    if (is_among(fields_[place], kSureTotals)) sure_total_line_ = row_line_;
    return;
  }
}

bool CsvReader::is_at_comment() const {
  const size_t first = rest_.find_first_not_of(' ');
  return has_comments_ && first != std::string_view::npos && rest_[first] == '#';
}

bool CsvReader::skip_comment() {
  if (!is_at_comment()) return false;
  const std::string_view line = take_line(rest_);
  const auto is_error = [&](std::string_view error) { return trimmed(line).starts_with(error); };
  if (std::ranges::any_of(kSpreadsheetErrors, is_error))
    file_->reject(Flaw::kSpreadsheetError,
                  fmt::format("line {} starts with a spreadsheet's error; mend that cell", next_line_));
  // It may be a row whose name starts with #, so the user should know that it does not count.
  size_t numbers = 0;
  for (size_t at = 0; (at = line.find(separator_, at)) != std::string_view::npos;) {
    const size_t value = line.find_first_not_of(" \"+-.", ++at);
    numbers += value != std::string_view::npos && is_digit(line[value]) ? 1 : 0;
  }
  if (numbers > (header_width_ > 2 ? 1 : 0)) hash_lines_.push_back(fmt::to_string(next_line_));
  ++next_line_;
  return true;
}

void CsvReader::report_doubts() {
  if (file_ == nullptr) return;
  if (!decimal_mark_is_sure_ && !ambiguity_.empty()) file_->reject(Flaw::kAmbiguousNumber, ambiguity_);
  for (const PointDoubt& doubt : point_doubts_) {
    // Whatever writes 975 with no decimals would not write 12.500 for twelve and a half.
    const bool has_points = whole_cell_has_decimals_ || separator_ == '\t';
    const bool is_settled =
        doubt.has_decimals || (has_points && !(doubt.has_whole_number && doubt.ends_in_zero));
    if (decimal_mark_is_sure_ && !is_settled && !doubt.ambiguity.empty())
      file_->reject(separator_ == '\t' ? Flaw::kPointBetweenTabs : Flaw::kPointBetweenSemicolons,
                    doubt.ambiguity);
  }
  if (const size_t line = total_line_ != 0 ? total_line_ : sure_total_line_; line != 0) {
    file_->reject(total_line_ != 0 ? Flaw::kLastRowIsTotal : Flaw::kTotalAmongRows,
                  fmt::format("line {} is a total of the rows above; remove it", line));
  }
  if (!short_row_.empty()) file_->reject(Flaw::kShortRow, short_row_);
  const auto reject_shift = [&](Flaw flaw, size_t line, std::string_view cause) {
    file_->reject(flaw,
                  fmt::format("line {0} has more values than the header{2}; put quotes round a value that "
                              "holds '{1}', or remove the last '{1}'",
                              line, separator_, cause));
  };
  if (wide_line_ != 0 && may_be_shifted_) {
    reject_shift(Flaw::kShiftedRow, wide_line_, "");
  } else if (!split_places_.empty()) {
    reject_shift(
        Flaw::kShiftedNumber, wide_line_,
        fmt::format(", and {} may have a thousands separator", excerpt(header_[split_places_.front()])));
  } else if (stray_line_ != 0) {
    reject_shift(Flaw::kShiftedNumber, stray_line_, ", and ends with a number where a remark belongs");
  }
  if (!short_lines_.empty()) {
    file_->warn(fmt::format("rows that have too few values are read as if their last cells were empty ({})",
                            first_few(short_lines_)));
  }
  if (hash_lines_.empty()) return;
  const std::string lines =
      fmt::format("line{} {}", hash_lines_.size() > 1 ? "s" : "", first_few(hash_lines_));
  if (file_->applies(Rule::kComments, lines)) {
    file_->warn(fmt::format(
        "rows that start with # are left out ({}); if # is part of a name, put it in quotes", lines));
  }
}

std::vector<std::string> CsvReader::unread_headings() const {
  std::vector<std::string> unread;
  for (size_t place = 0; place < header_.size(); ++place) {
    if (std::ranges::count(places_, place) == 0 && !std::ranges::binary_search(blank_places_, place))
      unread.push_back(header_[place]);
  }
  return unread;
}

bool CsvReader::read_row() {
  if (rest_.empty()) return false;
  row_line_ = next_line_++;
  field_count_ = 0;
  quote_left_open_ = false;
  read_field();
  while (rest_.starts_with(separator_)) {
    rest_.remove_prefix(1);
    read_field();
  }
  take_line(rest_);
  return true;
}

void CsvReader::read_field() {
  if (field_count_ == kMostFields) fail(fmt::format("this row has over {} values", kMostFields));
  if (field_count_ == fields_.size()) fields_.emplace_back();
  std::string& field = fields_[field_count_++];
  field.clear();
  const auto* const start = rest_.begin();
  while (rest_.starts_with(' ')) rest_.remove_prefix(1);
  const bool is_quoted = rest_.starts_with('"');
  if (is_quoted) quote_left_open_ = !read_quoted(field);
  const auto* const end = std::find_if(rest_.begin(), rest_.end(),
                                       [&](char c) { return c == separator_ || c == '\n' || c == '\r'; });
  field += trimmed({rest_.begin(), end});
  unquoted_.resize(fields_.size());
  unquoted_[field_count_ - 1] = is_quoted ? std::string_view{} : std::string_view{start, end};
  rest_ = {end, rest_.end()};
}

bool CsvReader::read_quoted(std::string& field) {
  while (rest_.starts_with('"')) {
    const size_t close = rest_.find('"', 1);
    if (close == std::string_view::npos) return false;
    field += rest_.substr(1, close - 1);
    rest_.remove_prefix(close + 1);
    if (rest_.starts_with('"')) field += '"';
  }
  next_line_ += static_cast<size_t>(std::count(field.begin(), field.end(), '\n'));
  return true;
}

std::string_view CsvReader::text(size_t column) const {
  return text_at(places_[column].value_or(field_count_));
}

std::string_view CsvReader::untrimmed_text(size_t column) const {
  const size_t place = places_[column].value_or(field_count_);
  if (place >= field_count_) return {};
  return unquoted_[place].empty() ? std::string_view{fields_[place]} : unquoted_[place];
}

std::string_view CsvReader::text_at(size_t place) const {
  return place < field_count_ ? trimmed(fields_[place]) : std::string_view{};
}

std::vector<ColumnSurvey> CsvReader::survey() const {
  std::vector<ColumnSurvey> columns;
  for (size_t place = 0; place < header_width_; ++place)
    columns.push_back({header_.empty() ? "" : header_[place], std::ranges::count(places_, place) > 0});
  size_t open = columns.size();
  CsvReader ahead = *this;
  while (open > 0 && !ahead.rest_.empty()) {
    if (ahead.is_at_comment()) {
      take_line(ahead.rest_);
      continue;
    }
    ahead.read_row();
    for (size_t place = 0; place < std::min(columns.size(), ahead.field_count_); ++place) {
      if (columns[place].is_full()) continue;
      columns[place].add(ahead.text_at(place));
      open -= columns[place].is_full() ? 1 : 0;
    }
  }
  return columns;
}

void CsvReader::move_column(size_t column, size_t place) {
  if (const std::optional<size_t> left = std::exchange(places_[column], place))
    blank_places_.insert(std::ranges::lower_bound(blank_places_, *left), *left);
  column_names_[column] = header_[place];
}

// Removes thousands separators, but only where they could not be decimal marks.
void CsvReader::remove_thousands_separators(std::string& digits) const {
  for (const std::string_view separator : {",", ".", " ", "'", "\u00a0", "\u202f"}) {
    const char mark = separator.front();
    const bool could_mark_decimals = (mark == ',' || mark == '.') && std::ranges::count(digits, mark) == 1 &&
                                     (!decimal_mark_is_sure_ || decimal_mark_ == mark);
    if (could_mark_decimals) continue;
    if (const std::optional<std::string> plain = ungrouped(digits, separator)) {
      digits = *plain;
      return;
    }
  }
}

double CsvReader::number_in(std::string_view written, size_t column) {
  const std::string& name = column_names_[column];
  if (written.empty()) fail(fmt::format("{} is empty; give it a number", name));
  std::string digits(written);
  if (constexpr std::string_view kMinus = "\u2212"; digits.starts_with(kMinus))
    digits.replace(0, kMinus.size(), "-");
  if (may_be_large_[column] && !std::ranges::all_of(digits, is_digit)) remove_thousands_separators(digits);
  if (const size_t mark = digits.find_first_of(".,"); mark != std::string::npos) {
    if (decimal_mark_ == 0) decimal_mark_ = digits[mark];
    if (digits[mark] != decimal_mark_) {
      fail(fmt::format("{} is {}, but earlier numbers mark decimals with '{}'; remove thousands separators",
                       name, excerpt(written), decimal_mark_));
    }
    PointDoubt& doubt = point_doubts_[column];
    // Only where commas mark decimals, and so semicolons or tabs part the values, does a point group
    // thousands.
    const bool could_group = may_be_large_[column] && could_group_thousands(digits, mark);
    if (!could_group || (decimal_mark_ == '.' && separator_ != ';')) {
      decimal_mark_is_sure_ = true;
      whole_cell_has_decimals_ |= written == text(column);
      doubt.has_decimals |= !could_group || separator_ != '\t';
    }
    if (could_group && (decimal_mark_ != '.' || separator_ == ';' || separator_ == '\t')) {
      const auto ambiguity = [&] {
        return fmt::format(
            "{0} is {1} on line {2}, which could be {3}{4} or {3}.{4}; remove thousands separators, or add a "
            "0 "
            "after the decimals",
            name, excerpt(written), row_line_, written.substr(0, mark), written.substr(mark + 1));
      };
      if (ambiguity_.empty()) ambiguity_ = ambiguity();
      if (decimal_mark_ == '.' && doubt.ambiguity.empty()) doubt.ambiguity = ambiguity();
      doubt.ends_in_zero |= digits.ends_with('0');
    }
    digits[mark] = '.';
  } else {
    // Programs write 0 or -1 for "none" beside fixed decimals.
    point_doubts_[column].has_whole_number |= separator_ != '\t' || (digits.size() > 1 && digits[0] != '-');
  }
  const std::optional<double> value = parse_number(digits);
  if (!value) {
    fail(fmt::format("{} is {}; write a plain number such as -12.5, with no unit or thousands separators",
                     name, excerpt(text(column))));
  }
  return *value;
}

void CsvReader::fail(std::string_view problem) const {
  // A row that is cut or shifted is the likelier cause of whatever is wrong with its cells.
  const bool is_short = !short_row_.empty() && short_line_ == row_line_;
  throw InputError(fmt::format("{}: {}{}", origin(), problem, is_short ? ". Also, " + short_row_ : ""));
}

}  // namespace skein

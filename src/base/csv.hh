#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/input_file.hh"

namespace skein {

struct CsvColumn {
  // Headings that mean this column, the best first. Letter case, punctuation and a unit in brackets are
  // ignored, so "lat" matches "Lat (deg)". One that has brackets itself must match exactly.
  std::vector<std::string_view> headings;
  bool required = true;
  // From 0. If any column has one, headings find no column, and the file needs no header.
  std::optional<size_t> position;
  // Whether a value may pass 999, so that "3,600" might hold a thousands separator.
  bool may_be_large = false;
  // If given, this says where the column is in a header, and `headings` only name it in messages.
  std::function<std::vector<size_t>(std::span<const std::string>)> find;
};

// What one of a file's columns holds, over all its rows.
struct ColumnSurvey {
  static constexpr size_t kMostValues = 8;

  std::string heading;  // Empty if the file has no header.
  bool is_read = false;
  std::vector<std::string> values;  // The first that differ, besides blanks.

  void add(std::string_view cell);
  bool is_full() const { return values.size() == kMostValues; }
};

// A heading as it is matched: its letters and digits up to any bracket, in lower case.
std::string heading_key(std::string_view heading);
// The places in `headings` of the first of the column's headings that appears there.
std::vector<size_t> places_of(const CsvColumn& column, std::span<const std::string> headings);

// Reads a table as people save it: commas, semicolons, tabs, bars or spaces; quotes; any line ending; a
// byte-order mark; title rows above the header; blank and `#` rows; decimal commas. Every refusal is an
// InputError that gives the file and line. A `column` argument is a position in the constructor's `columns`.
class CsvReader {
 public:
  // Finds the header: the first row that names every required column. `text` must outlive the reader.
  // A row that starts with # is data if it has every column, as a program may have written it.
  CsvReader(std::string_view text, std::string_view file_name, std::span<const CsvColumn> columns);
  // For a file that a person may have edited, where such a row is a comment. What is doubtful is told to
  // `file` when the rows end. `other_remedy` is offered if there is no header.
  CsvReader(InputFile& file, std::span<const CsvColumn> columns, std::string_view other_remedy = {});

  // The cells of one line, for a caller that must find the header itself.
  static std::vector<std::string> cells_of(std::string_view line, char separator, std::string_view file_name);
  // The same for every row, with its text and line ending. It passes over none, and refuses none.
  static void for_rows(std::string_view text, char separator,
                       const std::function<void(std::span<const std::string>, std::string_view)>& take);

  char separator() const { return separator_; }
  // Moves to the next row that holds anything. False at the end.
  bool next();
  // The text that is still to be read, and the line where it starts. A copy of this reader may go on with any
  // whole rows of it instead.
  std::pair<std::string_view, size_t> unread() const { return {rest_, next_line_}; }
  void go_on_with(std::string_view rows, size_t line) {
    rest_ = rows;
    next_line_ = line;
  }
  // Where the present row starts, from 1.
  size_t line() const { return row_line_; }
  // "FILE:LINE".
  std::string origin() const { return file_name_ + ":" + std::to_string(row_line_); }

  // Whether the header has the column.
  bool has(size_t column) const { return places_[column].has_value(); }
  // As the file spells it. For a column that goes by position, what the last title row has there, if any.
  const std::string& heading(size_t column) const { return column_names_[column]; }
  // Unquoted and trimmed, and empty if missing. Valid until next().
  std::string_view text(size_t column) const;
  // The same, with any spaces round it.
  std::string_view untrimmed_text(size_t column) const;
  // Finite, or it throws. A file must keep to one decimal mark, since "1,234" beside "5.6" is ambiguous.
  double number(size_t column) { return number_in(text(column), column); }
  // The same for `written`, a part of the column's text.
  double number_in(std::string_view written, size_t column);

  // Looks through the rows to come, without moving. A position in the answer is a `place`.
  std::vector<ColumnSurvey> survey() const;
  std::optional<size_t> place_of(size_t column) const { return places_[column]; }
  std::string_view text_at(size_t place) const;
  // Reads `column` from there instead. Before the first row.
  void move_column(size_t column, size_t place);

  // The headings of the other columns, if any row so far had more than a blank or a zero there.
  std::vector<std::string> unread_headings() const;

  // Throws "FILE:LINE: problem".
  [[noreturn]] void fail(std::string_view problem) const;

 private:
  explicit CsvReader(std::string_view file_name) : file_name_(file_name) {}

  void open(std::string_view text, std::span<const CsvColumn> columns, std::string_view other_remedy);
  void rewind(std::string_view text, char separator);
  bool find_header(std::span<const CsvColumn> columns, std::vector<std::string_view>& fewest_missing,
                   std::string& likeliest_header);
  bool find_first_row(std::span<const CsvColumn> columns);
  bool is_at_comment() const;
  bool skip_comment();
  void check_width(size_t width, bool has_line_end);
  void check_for_shift(size_t width);
  void check_for_split_number();
  void check_for_total();
  void report_doubts();
  void remove_thousands_separators(std::string& digits) const;
  bool read_row();
  void read_field();
  bool read_quoted(std::string& field);

  std::string_view rest_;
  std::string file_name_;
  InputFile* file_ = nullptr;
  bool has_comments_ = false;
  std::vector<std::string> column_names_;
  std::vector<bool> may_be_large_;
  std::vector<std::optional<size_t>> places_;
  std::vector<std::string> header_;  // Empty if columns go by position.
  // Positions of the fields that no column reads, and that have been blank in every row so far.
  std::vector<size_t> blank_places_;
  std::vector<std::string> fields_;         // Only the first field_count_ belong to this row.
  std::vector<std::string_view> unquoted_;  // Those as they were written, or empty if they were quoted.
  size_t field_count_ = 0, header_width_ = 0;
  size_t written_header_width_ = 0;  // With any empty cells that end it.
  size_t row_line_ = 0, next_line_ = 1;
  char separator_ = ',';
  bool quote_left_open_ = false;

  char decimal_mark_ = 0;
  bool decimal_mark_is_sure_ = false;
  // The warning about the first number whose decimal mark might be a thousands separator.
  std::string ambiguity_;
  // Between semicolons or tabs, whether a column's "36.000" has a decimal point is judged by more than that
  // mark.
  struct PointDoubt {
    std::string ambiguity;
    bool has_decimals = false, has_whole_number = false, ends_in_zero = false;
  };
  std::vector<PointDoubt> point_doubts_;  // For each column.
  bool whole_cell_has_decimals_ = false;  // A spreadsheet leaves a cell such as "48.2,9.3" as it was.
  size_t total_line_ = 0;                 // The latest row's, if that is labelled as a spreadsheet's total.
  size_t sure_total_line_ = 0;            // Of any row whose label can mean nothing else.
  bool has_row_above_ = false;
  size_t wide_line_ = 0;  // Of the first row with more cells than the header, all of them empty.
  bool may_be_shifted_ = false;
  // The places from which, in every such row, two cells could be one number, as "2,500" is.
  std::vector<size_t> split_places_;
  size_t stray_line_ = 0;  // Of the first such row that ends with a number where a remark belongs.
  std::string short_row_;  // The message about the first row whose cells may be cut or shifted.
  size_t short_line_ = 0;  // That row's.
  std::vector<std::string> short_lines_;  // Of rows that end before a column that is read.
  std::vector<std::string> hash_lines_;   // Of rows that start with # and have every column.
};

}  // namespace skein

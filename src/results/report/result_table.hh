#pragma once

#include <algorithm>
#include <array>
#include <charconv>
#include <filesystem>
#include <string>
#include <vector>

#include "base/csv.hh"
#include "base/csv_writer.hh"
#include "base/files.hh"
#include "base/mapped_file.hh"

namespace skein {

// Reads one of a result's tables, row by row. Bad content is an InputError.
class ResultTable {
 public:
  using Headings = std::vector<std::string_view>;

  // `headings` are the columns that will be asked for. Earlier releases did not write the `later` columns,
  // which are then empty.
  ResultTable(const std::filesystem::path& path, Headings headings, const Headings& later = {})
      : file_(std::in_place, path),
        headings_(std::move(headings)),
        reader_(file_->bytes(), path.string(), columns(later)) {}
  ResultTable(std::string text, const std::filesystem::path& path, Headings headings,
              const Headings& later = {})
      : text_(std::move(text)),
        headings_(std::move(headings)),
        reader_(text_, path.string(), columns(later)) {}
  // Some of the rows that `whole` has yet to read, which start at `line`. It must outlive this.
  ResultTable(const ResultTable& whole, std::string_view rows, size_t line)
      : headings_(whole.headings_), reader_(whole.reader_) {
    reader_.go_on_with(rows, line);
  }
  ResultTable(const ResultTable&) = delete;

  std::pair<std::string_view, size_t> unread() const { return reader_.unread(); }
  bool next() { return reader_.next(); }

  bool has(std::string_view heading) const { return !reader_.text(column(heading)).empty(); }
  std::string text(std::string_view heading) const {
    return std::string(without_text_mark(reader_.text(column(heading))));
  }
  // A name may begin or end with a space.
  std::string untrimmed_text(std::string_view heading) const {
    return std::string(without_text_mark(reader_.untrimmed_text(column(heading))));
  }
  double number(std::string_view heading) { return reader_.number(column(heading)); }
  int64_t integer(std::string_view heading) const {
    const std::string_view cell = reader_.text(column(heading));
    int64_t value = 0;
    const std::from_chars_result parsed = std::from_chars(cell.data(), cell.data() + cell.size(), value);
    if (parsed.ec != std::errc() || parsed.ptr != cell.data() + cell.size())
      fail(std::string(heading) + " is not a whole number");
    return value;
  }
  int64_t integer_or_zero(std::string_view heading) const { return has(heading) ? integer(heading) : 0; }
  [[noreturn]] void fail(std::string_view problem) const {
    reader_.fail(std::string(problem) + "; fetch the result again");
  }

 private:
  // It is asked for every cell of millions of rows, so it remembers where a heading of that look was.
  size_t column(std::string_view heading) const {
    size_t& last =
        columns_by_look_[(heading.size() * 29 + static_cast<size_t>(heading.front() + heading.back() * 7)) %
                         columns_by_look_.size()];
    if (last >= headings_.size() || headings_[last] != heading)
      last = static_cast<size_t>(std::ranges::find(headings_, heading) - headings_.begin());
    return last;
  }

  std::vector<CsvColumn> columns(const Headings& later) {
    std::vector<CsvColumn> wanted;
    wanted.reserve(headings_.size());
    for (const std::string_view heading : headings_) wanted.push_back({{heading}});
    for (const std::string_view heading : later) {
      wanted.push_back({.headings = {heading}, .required = false});
      headings_.push_back(heading);
    }
    return wanted;
  }

  std::optional<MappedFile> file_;
  std::string text_;
  Headings headings_;
  CsvReader reader_;
  mutable std::array<size_t, 256> columns_by_look_{};
};

}  // namespace skein

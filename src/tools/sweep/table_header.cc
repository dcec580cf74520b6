#include "tools/sweep/table_header.hh"

#include <fmt/format.h>

#include <algorithm>

#include "base/csv.hh"
#include "base/text.hh"

namespace skein {
namespace {

std::vector<std::string_view> first_lines(std::string_view text) {
  constexpr size_t kMostLines = 50;
  std::vector<std::string_view> lines;
  for (size_t taken = 0; !text.empty() && taken < kMostLines; ++taken) {
    if (const std::string_view line = take_line(text); !trimmed(line).empty()) lines.push_back(line);
  }
  return lines;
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

}  // namespace

char separator_of(std::string_view text, const std::string& file) {
  const std::vector<std::string_view> lines = first_lines(text);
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

RowCells header_of(std::string_view text, const FileMeans& means) {
  const std::vector<std::string_view> lines = first_lines(text);
  const char separator = separator_of(text, means.file);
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

void check_quotes(std::string_view text, const FileMeans& means) {
  if (text.find('"') == std::string_view::npos) return;
  const char separator = separator_of(text, means.file);
  const size_t width = header_of(text, means).size();
  const auto is_open = [](std::string_view part) { return std::ranges::count(part, '"') % 2 != 0; };
  const auto is_whole_row = [&](std::string_view line) {
    const RowCells cells = is_open(line) ? RowCells{} : CsvReader::cells_of(line, separator, means.file);
    return cells.size() == width && std::ranges::any_of(cells, is_measurement);
  };
  CsvReader::for_rows(text, separator, [&](auto /*cells*/, std::string_view row) {
    const bool is_cut = is_open(row);
    for (const std::string_view first = take_line(row); !row.empty();) {
      if (is_cut || is_whole_row(take_line(row)))
        means.refuse(fmt::format("a quote in the row {} takes in the rows below it", excerpt(first)));
    }
  });
}

}  // namespace skein

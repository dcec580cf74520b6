#include "results/report/table_pieces.hh"

#include "results/report/large_table.hh"

namespace skein {
namespace {

size_t count_in(std::string_view text, char wanted) {
  size_t count = 0;
  for (size_t at = text.find(wanted); at != std::string_view::npos; at = text.find(wanted, at + 1)) ++count;
  return count;
}

}  // namespace

std::vector<TablePiece> pieces_of(const ResultTable& table) {
  std::vector<TablePiece> pieces;
  size_t line = table.unread().second;
  bool is_quoted = false;  // A line may end within quotes.
  in_order(
      in_chunks(table.unread().first),
      [](std::string_view text) { return std::tuple(text, count_in(text, '\n'), count_in(text, '"')); },
      [&](const auto& counted) {
        const auto [text, lines, quotes] = counted;
        if (!is_quoted) pieces.push_back({text, line});
        pieces.back().rows = {pieces.back().rows.begin(), text.end()};
        line += lines;
        is_quoted ^= quotes % 2 == 1;
      },
      "counting rows");
  return pieces;
}

}  // namespace skein

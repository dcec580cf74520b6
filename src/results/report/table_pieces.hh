#pragma once

#include "results/merge/in_order.hh"
#include "results/report/result_table.hh"

// Reading a large table on several threads.
namespace skein {

inline constexpr size_t kTablePieceBytes = 1 << 20;

// Whole rows, and the line at which they start.
struct TablePiece {
  std::string_view rows;
  size_t line = 0;

  // Removes about kTablePieceBytes from the front, and returns them.
  TablePiece take() {
    const size_t first_line = line;
    size_t size = 0;
    // A line may end within quotes.
    for (bool is_quoted = false; size < rows.size() && (size < kTablePieceBytes || is_quoted); ++line) {
      const std::string_view text =
          rows.substr(size, std::min(rows.find('\n', size), rows.size()) + 1 - size);
      if (text.find('"') != std::string_view::npos) is_quoted ^= std::ranges::count(text, '"') % 2 == 1;
      size += text.size();
    }
    const TablePiece front{rows.substr(0, size), first_line};
    rows.remove_prefix(size);
    return front;
  }
};

// Any thread calls `read` with a ResultTable of some of the rows. This one gives `take` the answers, in
// order.
template <typename Read, typename Take>
void read_in_pieces(const ResultTable& table, const Read& read, const Take& take) {
  std::vector<TablePiece> pieces;
  const auto [rows, line] = table.unread();
  for (TablePiece rest{rows, line}; !rest.rows.empty();) pieces.push_back(rest.take());
  const auto read_piece = [&](const TablePiece& piece) {
    ResultTable some(table, piece.rows, piece.line);
    return read(some);
  };
  in_order(pieces, read_piece, take, "reading packets");
}

}  // namespace skein

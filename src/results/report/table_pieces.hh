#pragma once

#include "results/merge/in_order.hh"
#include "results/report/result_table.hh"

// Reading a large table on several threads.
namespace skein {

// Whole rows, and the line at which they start.
struct TablePiece {
  std::string_view rows;
  size_t line = 0;
};

// The rows that `table` has yet to read, about a megabyte in each.
std::vector<TablePiece> pieces_of(const ResultTable& table);

// Any thread calls `read` with a ResultTable of some of the rows. This one gives `take` the answers, in
// order.
template <typename Read, typename Take>
void read_in_pieces(const ResultTable& table, const Read& read, const Take& take) {
  const auto read_piece = [&](const TablePiece& piece) {
    ResultTable some(table, piece.rows, piece.line);
    return read(some);
  };
  in_order(pieces_of(table), read_piece, take, "reading packets");
}

}  // namespace skein

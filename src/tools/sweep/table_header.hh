#pragma once

#include "tools/sweep/file_means.hh"

// The shape of an application's CSV or TSV file.
namespace skein {

using RowCells = std::vector<std::string>;

// The one that parts the most lines alike. A comma is the likeliest to be within a cell, so it loses a tie.
char separator_of(std::string_view text, const std::string& file);
// The first row with a column that `measures` names, or else that is neither a comment nor a title. If that
// holds numbers, a comment above may name them. Throws InputError if there is none.
RowCells header_of(std::string_view text, const FileMeans& means);
// Columns that share a heading keep apart.
RowCells names_of(RowCells header);

// Refuses a table in which a cell that was cut within its quotes has swallowed rows.
void check_quotes(std::string_view text, const FileMeans& means);

}  // namespace skein

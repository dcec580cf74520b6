#pragma once

#include "tools/sweep/file_means.hh"

namespace skein {

// An application's CSV or TSV file, whose measures are its columns. Throws InputError for a file that
// would be refused among a scenario's, and for one with no header.
void read_app_table(std::string_view text, FileMeans& means);

}  // namespace skein

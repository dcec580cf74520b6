#pragma once

#include "tools/sweep/file_means.hh"

namespace skein {

// An application's text, in which a measure's line is a name, one number and at most a unit.
void read_app_lines(std::string_view text, FileMeans& means);

}  // namespace skein

#pragma once

#include "tools/sweep/file_means.hh"

namespace skein {

// One JSON value, or several in a row as in JSON Lines. Each number is named by its keys.
void read_app_json(std::string_view text, FileMeans& means);

}  // namespace skein

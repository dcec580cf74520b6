#pragma once

#include <filesystem>
#include <span>

#include "results/merge/part.hh"

namespace skein {

// Only so that results of releases 0.3.1 and 0.4.0 give the bytes that they were saved with. They chose
// between disk and mirror file by file, which journal/one-source-for-a-folder.md shows to be wrong.
void add_format_4_mirror(const std::filesystem::path& part, std::span<const Part> file_parts,
                         const std::filesystem::path& folder);

}  // namespace skein

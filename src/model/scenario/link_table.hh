#pragma once

#include <optional>
#include <span>

#include "base/input_file.hh"
#include "model/orbit/shell_spec.hh"
#include "model/scenario/own_links.hh"

namespace skein {

// The name of the satellite that Hypatia would give this number. They count from 0 through the shells, plane
// by plane or in the order of a shell's file.
std::optional<std::string> numbered_satellite(std::span<const ShellSpec> shells, uint64_t number);

// Reads a table with a header, or bare pairs like Hypatia's isls.txt. Numbers count through `shells`. Throws
// InputError.
LinkTable parse_link_table(InputFile& file, std::span<const ShellSpec> shells);

}  // namespace skein

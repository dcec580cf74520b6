#pragma once

#include <span>

#include "base/input_file.hh"
#include "model/orbit/shell_spec.hh"
#include "model/scenario/own_links.hh"

namespace skein {

// Satellites' names, by the numbers that Hypatia would give them. Those count from 0 through the shells,
// plane by plane or in the order of a shell's file, whether or not an object flies when it is `first_seen`.
std::vector<std::string> numbered_satellites(std::span<const ShellSpec> shells, OrbitTime first_seen);

// Reads a table with a header, or bare pairs like Hypatia's isls.txt. Throws InputError.
LinkTable parse_link_table(InputFile& file, std::span<const std::string> numbered);

}  // namespace skein

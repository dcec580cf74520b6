#pragma once

#include <filesystem>
#include <span>

#include "results/merge/part.hh"

namespace skein {

// Writes waits.csv, if the parts are of a format that records waits.
void write_waits(const RunHeader& header, std::span<const Part> parts, const std::filesystem::path& folder);
// The same for stalls.csv.
void write_stalls(const RunHeader& header, std::span<const Part> parts, const std::filesystem::path& folder);

}  // namespace skein

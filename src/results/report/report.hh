#pragma once

#include "results/merge/merge.hh"

namespace skein {

// Writes report.html into a folder that merge_result() has filled.
void add_report(const std::filesystem::path& folder);

// The text of report.html, from the other files of a result.
std::string report_page(const std::filesystem::path& folder);

// A page ends in a digest of itself, which tells whether someone has edited it.
bool is_unchanged_report(std::string_view page);

}  // namespace skein

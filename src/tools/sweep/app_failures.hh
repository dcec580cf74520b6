#pragma once

#include "tools/sweep/file_means.hh"

namespace skein {

// The keys, columns or parts of lines that mean failure in a file of that form.
std::set<std::string> signs_of_failure(const FileMeans& means, NamedMeasure::Form form);

// Looks for them in all of the file, whatever its numbers leave out. Throws InputError if it cannot.
void look_for_failure(std::string_view text, NamedMeasure::Form form, FileMeans& means);

// Looks in any text for a whole JSON object that reports an error, unless `measures` has switched that off.
void look_for_error_objects(std::string_view text, FileMeans& means);

}  // namespace skein

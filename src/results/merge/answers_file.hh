#pragma once

#include <functional>

#include "results/merge/part.hh"
#include "results/verdict/summary.hh"

// A result's answers.bin: the controller's answers that changed something, in order, as the blocks of a part.
namespace skein {

// If the run had a controller. They are those of the hosts that are up.
void write_answers(const RunHeader& header, std::span<const Part> parts, const Summary& summary,
                   const std::filesystem::path& folder);
// Throws InputError if the file is missing, damaged or cut short.
void read_answers(const std::filesystem::path& folder, const std::function<void(const LoggedAnswer&)>& visit);

}  // namespace skein

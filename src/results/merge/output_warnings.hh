#pragma once

#include <span>
#include <string>
#include <vector>

#include "results/merge/merge.hh"
#include "results/merge/part.hh"

namespace skein {

// For each host whose applications' output may not be whole: where it comes from, and what it lacks.
std::vector<std::string> warn_of_lost_output(const ResultSources& sources, const RunHeader& header,
                                             std::span<const Part> parts);

}  // namespace skein

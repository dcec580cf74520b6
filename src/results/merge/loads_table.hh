#pragma once

#include "results/merge/part.hh"
#include "results/verdict/summary.hh"

namespace skein {

// Writes loads.csv if the run recorded it. A host that is down counts only until then, since its satellites
// may run on others too.
void write_loads(const RunHeader& header, std::span<const Part> parts, const Summary& summary,
                 const std::filesystem::path& folder);

}  // namespace skein

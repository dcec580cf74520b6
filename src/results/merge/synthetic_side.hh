#pragma once

#include <span>

#include "results/merge/part.hh"
#include "results/verdict/summary.hh"

namespace skein {

// The records that a result's synthetic figures come from: the exact model's if the run has been checked, and
// otherwise its own.
struct SyntheticSide {
  const RunHeader& header;
  std::span<const Part> parts;
  const Summary& summary;
};

}  // namespace skein

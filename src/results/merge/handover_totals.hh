#pragma once

#include "results/merge/part.hh"

namespace skein {

// A host counts until the scenario's duration, and may apply some epochs before it hears of a stop. This
// takes the handovers from `stop` on out of its `facts`.
void count_handovers_until(RunTime stop, const Part& part, HostFacts& facts);

}  // namespace skein

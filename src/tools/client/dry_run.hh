#pragma once

#include "cluster/capacity/preview.hh"
#include "tools/client/launch.hh"

namespace skein {

// Puts what rehearsals on this machine measure in place of a preview's estimates. It leaves alone a need that
// is too slight to matter, or that the machine has no room to try. The speed is timed only if the hosts
// `are_here`.
void go_by_dry_runs(Preview& preview, const ScenarioBundle& bundle, const RunOptions& options, bool are_here);

}  // namespace skein

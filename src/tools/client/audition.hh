#pragma once

#include "tools/client/launch.hh"
#include "tools/client/lineup.hh"

namespace skein {

// Chooses among these hosts by rehearsals of about `length` each. One that would cost the run a host or its
// order goes on for as long again. Throws as Rehearser does.
Lineup audition(const HostDirectory& directory, const std::vector<HostSpec>& hosts,
                const ScenarioBundle& bundle, const RunOptions& options, Nanos length);

}  // namespace skein

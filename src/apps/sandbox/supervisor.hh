#pragma once

#include <vector>

#include "apps/sandbox/channel.hh"
#include "apps/sandbox/layers.hh"
#include "apps/sandbox/lean_fork.hh"
#include "apps/sandbox/output_relay.hh"
#include "apps/sandbox/stations.hh"

namespace skein {

// Init's main loop: starts, signals and reaps processes until the channel closes. The caller must be process
// 1 of its own PID namespace, because this signals every process that it can see.
void supervise(Channel& channel, const std::vector<Station>& stations,
               const std::vector<StationLayer>& layers, const LeanFork& lean_fork, OutputRelay& relay);

}  // namespace skein

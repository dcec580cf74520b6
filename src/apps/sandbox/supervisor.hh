#pragma once

#include <functional>
#include <vector>

#include "apps/sandbox/channel.hh"
#include "apps/sandbox/lean_fork.hh"
#include "apps/sandbox/output_relay.hh"
#include "apps/sandbox/stations.hh"

namespace skein {

// Init's main loop: starts, signals and reaps processes until the channel closes. The caller must be process
// 1 of its own PID namespace, because this signals every process that it can see.
//
// First `make_stations` fills `stations`, and now and then calls its argument, which starts commands on those
// that are there.
void supervise(Channel& channel, const std::vector<Station>& stations, const LeanFork& lean_fork,
               OutputRelay& relay, const std::function<void(const std::function<void()>&)>& make_stations);

}  // namespace skein

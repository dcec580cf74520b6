#pragma once

#include "cluster/transport/listener.hh"

namespace skein {

// Connects one host of the cluster to the one that its greeting names, and passes their bytes on until they
// have finished. Their TLS session is their own, so this host can read none of it. It has no part in any
// run, and so may outlast this host's.
void relay_call(Caller& caller, const Cluster& cluster);

}  // namespace skein

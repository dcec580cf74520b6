#pragma once

#include "tools/client/host_directory.hh"

namespace skein {

// For hosts that answer, and are in the file that the cluster's hosts were started with, but no longer in the
// cluster's. Has the cluster's hosts take over their results, and then stops them. Returns the trouble. While
// there is any, no host may be restarted: it would forget those hosts, and could not ask them for anything.
std::vector<std::string> retire_dropped_hosts(const HostDirectory& directory);

}  // namespace skein

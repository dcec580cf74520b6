#pragma once

#include "tools/client/census.hh"

namespace skein {

// Has the cluster's hosts, which must all be running, take over the results of those that are leaving, and
// then stops those. Returns the trouble.
std::vector<std::string> retire_hosts(const HostDirectory& directory, const std::vector<FormerHost>& leaving);

}  // namespace skein

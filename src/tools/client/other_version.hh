#pragma once

#include <string>

#include "cluster/transport/version_refusal.hh"
#include "tools/client/host_directory.hh"

namespace skein {

// Tells a host that runs another version of skein to shut down, unless it is in a run or awaited. `refusal`
// is what it said to this version. Returns the trouble, or an empty text if the host has agreed.
std::string ask_other_version_to_end(const Cluster& cluster, const HostSpec& host,
                                     const std::string& refusal);

}  // namespace skein

#pragma once

#include <functional>
#include <string>
#include <vector>

#include "tools/client/host_directory.hh"
#include "tools/client/private_cluster.hh"
#include "tools/client/progress.hh"

namespace skein {

// Both wait for a run's end, and return what its hosts said last. An interrupt stops the run. `progress` may
// be null.
std::vector<Reply> follow_run(const HostDirectory& cluster, const std::string& run, ProgressLine* progress,
                              OnStall on_stall = OnStall::kWait);
std::vector<Reply> follow_run(const PrivateCluster& hosts, const std::string& run, ProgressLine* progress);

}  // namespace skein

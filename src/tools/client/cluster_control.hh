#pragma once

#include <string>

#include "tools/client/watcher.hh"

namespace skein {

// Asks every host to stop the run, and does not wait for its end.
void ask_to_stop(const HostDirectory& directory, const std::string& run);
// The same for the hosts at these positions.
void ask_to_stop(const HostDirectory& directory, const std::string& run, const std::vector<size_t>& hosts);
// Asks until no host that answers is in the run.
void stop_and_wait(Watcher& watcher);

}  // namespace skein

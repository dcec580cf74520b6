#pragma once

#include <span>

#include "apps/sandbox/stations.hh"

namespace skein {

// Turns a newly forked process into the command, in a session of its own on the station. `files` are the
// station's network and IPC namespaces, the two of its StationLayer if it has an image, and then what become
// its first descriptors. The process must have a host-name namespace of its own. `init_listens` is for
// become_user_of_image().
[[noreturn]] void become_command(LaunchSpec spec, uint64_t open_files, const Station& station,
                                 std::span<const int> files, bool init_listens);

}  // namespace skein

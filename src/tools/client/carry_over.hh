#pragma once

#include "cluster/transport/cluster.hh"

namespace skein {

// Beside a cluster file that was sent over ssh: the folder that it was sent from, and then a line with the
// name of the folder here for each cluster whose keys were in that one.
inline constexpr const char* kOriginFile = ".origin";

// Over ssh each cluster file gets a folder of its own, and all those folders lie side by side. If the host
// has no data folder yet, this moves in the one that it had under an earlier file. Throws if that one is in
// use, or if two are as likely.
void carry_data_over(const Cluster& cluster, const HostSpec& host);

// Throws InputError if an edit of the file has sent the host to the machine of another, whose runs would be
// left there unused.
void refuse_anothers_machine(const Cluster& cluster, const HostSpec& host);

}  // namespace skein

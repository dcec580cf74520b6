#pragma once

#include "cluster/transport/cluster.hh"

namespace skein {

// Over ssh each cluster file gets a folder of its own, and all those folders lie side by side. If the host
// has no data folder yet, this moves in the one that it had under a file whose keys this one's have replaced.
// Throws if that one is in use, if two are as likely, or if the file now puts the host's data elsewhere.
void carry_data_over(const Cluster& cluster, const HostSpec& host);

// Throws InputError if an edit of the file has sent the host to the machine of another, whose runs would be
// left there unused. Those of the hosts in `accounted` are known to be elsewhere.
void refuse_anothers_machine(const Cluster& cluster, const HostSpec& host,
                             const std::vector<std::string>& accounted);

// Whether a data folder lies in that of another cluster file which was sent here.
bool is_other_clusters(const std::filesystem::path& data, const Cluster& cluster);

// For a host that joins a cluster. What it has removed may have been removed from another, and the others
// will tell it again what was removed from this one. It keeps the removals that it made at another address,
// since it may only have moved.
void withdraw_removals(const HostSpec& host);

// Notes beside the host's data folder which cluster it is of. Throws InputError if it has the runs of
// another, whose keys this one's have not replaced.
void mark_data_folder(const Cluster& cluster, const HostSpec& host);

}  // namespace skein

#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cluster/transport/cluster.hh"
#include "cluster/transport/connection.hh"
#include "cluster/transport/credentials.hh"

// Lets a process wait only once for a silent host. A lookout keeps calling that host, and until it answers,
// a Dialer need not. There is one for each host in the whole process. Every call is thread-safe.
namespace skein {

// Its lookout is heeded while any of these lives, and goes on for a minute more.
using Heed = std::shared_ptr<void>;

// Posts one, unless one is out already. If the host has not answered by `due`, it counts as silent.
Heed post_lookout(const Credentials& self, const HostSpec& host, Deadline due);
// The same for those of the cluster's hosts that another process has found silent.
std::vector<Heed> post_lookouts(const Credentials& self, const Cluster& cluster,
                                const std::vector<std::string>& names);

// The hosts whose lookouts are heeded, and have had no answer yet.
std::vector<std::string> names_looked_out_for();
// Waits for such a lookout until it is due, or the deadline. Throws WireError if it still has none.
void require_not_silent(const HostSpec& host, Deadline deadline);

}  // namespace skein

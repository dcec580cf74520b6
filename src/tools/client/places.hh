#pragma once

#include "cluster/transport/cluster.hh"

// The data folder of the host that this user last met at each address and port. It outlasts a cluster's keys,
// and with them their notes of whereabouts. No call fails for want of a home that can be written to.
// On loopback a port means little, so there it goes by the host's name and the cluster file's folder.
namespace skein {

void remember_place(const Cluster& cluster, const HostSpec& host, const std::filesystem::path& data);
// Empty if there is none.
std::filesystem::path remembered_place(const Cluster& cluster, const HostSpec& host);
// For a new cluster: each host gets the note of the one whose place it takes.
void inherit_whereabouts(const Cluster& cluster);

}  // namespace skein

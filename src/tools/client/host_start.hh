#pragma once

#include "tools/client/census.hh"
#include "tools/client/host_hold.hh"
#include "tools/client/remote_shell.hh"

// Brings one host into line with the cluster file, which a host reads only as it starts. Each call throws why
// it could not.
namespace skein {

// Throws InputError if an edit of `data` would leave the host's runs behind.
void refuse_moved_data(const Cluster& cluster, size_t position, const HostCensus& census);

// Likewise if another of the cluster's hosts is still running at its address and port.
void refuse_taken_port(const HostSpec& host, const HostCensus& census);

// No host may hear from one that joins until it has forgotten what it removed from another cluster.
void stop_host_if_joining(const HostDirectory& directory, size_t position, const HostCensus& census,
                          const RemoteShell& shell);

// If the host runs at an address or port that the file no longer has, it is stopped there first.
void start_host_if_off(const HostDirectory& directory, size_t position, const HostCensus& census,
                       const RemoteShell& shell);

// `census` is from before any former host was stopped. A host that is in use restarts later, and not while
// the answer is kept.
std::unique_ptr<HostHold> restart_host_if_outdated(const HostDirectory& directory, size_t position,
                                                   const HostCensus& census, const RemoteShell& shell);

}  // namespace skein

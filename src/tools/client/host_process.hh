#pragma once

#include <sys/types.h>

#include "base/polling.hh"
#include "cluster/store/arrival.hh"
#include "cluster/transport/cluster.hh"
#include "cluster/transport/socket.hh"

// A cluster's host as a process in the background of this machine.
namespace skein {

// Starts it, unless it is running. Its process id and log go beside its data folder, in NAME.pid and
// NAME.log. Returns once it listens. `is_by_cluster_up` says that `cluster up` would start it the same way
// again. False if another process has the data folder.
bool start_host_here(const Cluster& cluster, const HostSpec& host, bool is_by_cluster_up, Arrival arrival);

// Whether the process was started as that host, from that very cluster file. Another file may name the same
// data folder.
bool is_process_of(pid_t process, const Cluster& cluster, const HostSpec& host);

void remove_pid_file(const HostSpec& host);

std::filesystem::path beside_data(const HostSpec& host, const char* suffix);
std::filesystem::path log_of(const HostSpec& host);

}  // namespace skein

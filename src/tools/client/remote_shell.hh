#pragma once

#include <stdexcept>
#include <string>

#include "cluster/store/arrival.hh"
#include "cluster/transport/cluster.hh"

namespace skein {

// How to start a host on another machine.
struct RemoteShell {
  std::string ssh = "ssh";        // A shell command, given the address and then what to run there.
  std::string program = "skein";  // As that machine's shell finds it.
};

// The exit status of the command that starts a host there, if another process has its data folder.
inline constexpr int kFolderTakenStatus = 75;

// That command has found a mistake of the user's, and has said which.
class StartRefused : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Gives the host's machine the cluster file and only its own key, in a folder of the ssh user's.
void send_cluster_file(const Cluster& cluster, const HostSpec& host, const RemoteShell& shell);
// The same, and then start_host_here there. `accounted` is for refuse_anothers_machine.
bool start_host_there(const Cluster& cluster, const HostSpec& host, const RemoteShell& shell,
                      const std::vector<std::string>& accounted, Arrival arrival);

}  // namespace skein

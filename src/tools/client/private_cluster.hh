#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/process.hh"
#include "tools/client/host_directory.hh"

namespace skein {

// $XDG_DATA_HOME/skein.
std::filesystem::path data_home();
// Where results go without a cluster.
std::filesystem::path local_store_folder();

// Host processes on this machine, for one run. They share the local store. If this process dies, they end the
// run, keep its parts and exit.
class PrivateCluster {
 public:
  // With another `home`, no other command sees them.
  PrivateCluster(const std::string& run, unsigned hosts, const std::filesystem::path& home = data_home());
  PrivateCluster(const PrivateCluster&) = delete;
  // Kills the hosts: by now they have put the run away, or are lost.
  ~PrivateCluster() { end(); }

  const HostDirectory& directory() const { return *directory_; }

  bool any_is_alive() const;

 private:
  void start(unsigned hosts);
  void end() noexcept;

  std::filesystem::path folder_, store_;
  PipeEnds lifeline_;
  std::vector<pid_t> hosts_;
  std::optional<HostDirectory> directory_;
};

// The ids of the runs that have private clusters now.
std::vector<std::string> private_runs();
Cluster private_cluster_of(const std::string& run);
// Whether its hosts listen on a loopback that this process does not have.
bool is_in_other_network(const std::string& run);
// For each of its hosts to call as it exits, once it has let go of its data folder.
void remove_if_deserted(const std::filesystem::path& cluster_folder);

}  // namespace skein

#pragma once

#include <string>
#include <vector>

#include "tools/client/watcher.hh"

namespace skein {

// How to start a host on another machine.
struct RemoteShell {
  std::string ssh = "ssh";        // A shell command, given the address and then what to run there.
  std::string program = "skein";  // As that machine's shell finds it.
};

// Reads NAME=ADDRESS:PORT, where the name and the port may be left out. Throws InputError.
HostSpec parse_host(const std::string& text, size_t position);

// Starts one host on this machine, in the background, unless it is running. Its process id and log go beside
// its data folder, in NAME.pid and NAME.log. Returns once it listens.
void start_host_here(const Cluster& cluster, const HostSpec& host);

// Starts the hosts that are not running, and waits until each has restored its copies. Returns what is still
// wrong with their stores. Throws if a host cannot be started.
std::vector<std::string> bring_up(const HostDirectory& directory, const RemoteShell& shell);

// Ends every run, and then every host. Returns the hosts that could not be told.
std::vector<std::string> bring_down(const HostDirectory& directory);

// Asks every host to stop the run, and does not wait for its end.
void ask_to_stop(const HostDirectory& directory, const std::string& run);
// Asks until no host that answers is in the run.
void stop_and_wait(Watcher& watcher);

}  // namespace skein

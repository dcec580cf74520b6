#pragma once

#include <string>
#include <vector>

#include "tools/client/host_directory.hh"
#include "tools/client/remote_shell.hh"

namespace skein {

// Reads NAME=ADDRESS:PORT, where the name and the port may be left out. Throws InputError.
HostSpec parse_host(const std::string& text, size_t position);

// Has a host of this machine read its store and restore its copies, and returns the trouble. It needs only
// that host's key, and the others need not be up.
std::vector<std::string> check_host_here(const Cluster& cluster, HostSpec host);

struct UpReport {
  size_t hosts_up = 0;
  std::vector<std::string> trouble;  // Empty only if every saved result is whole on the file's hosts.
};

// Starts the hosts that are not running, retires those that have left the file, restarts those that go by an
// earlier one, and waits until each has read its store and restored its copies. Throws if a start is
// refused, after telling the other trouble.
UpReport bring_up(const HostDirectory& directory, const RemoteShell& shell);

}  // namespace skein

#pragma once

#include <string>
#include <vector>

#include "tools/client/host_directory.hh"

namespace skein {

// Stops every run, waits until each is saved and its client has its files, and then ends every host, also
// those that have left the file. Returns a line for each run that is not saved, and for each host that may
// still be running.
std::vector<std::string> bring_down(const HostDirectory& present);

// Ends one host, whatever its version. Returns the trouble, or an empty text.
std::string end_host(const HostDirectory& directory, size_t position);

// An empty text, unless the host says that it is of no use for now.
std::string why_unfit(const HostDirectory& directory, size_t position);

// Also notes where the host keeps its data, if `cluster up` did not start it.
Setup learn_setup(const HostDirectory& directory, size_t position);

}  // namespace skein

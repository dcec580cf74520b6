#pragma once

#include <filesystem>

#include "cluster/capacity/cost_model.hh"
#include "cluster/capacity/hardware.hh"
#include "tools/client/launch.hh"

// The resources of the hosts that a run would use, for the cost model.
namespace skein {

std::filesystem::path hardware_notes_file();
// The key of a host's machine in those notes.
std::string machine_of(const HostSpec& host);
bool share_one_machine(const std::vector<HostSpec>& hosts);

// A machine that `skein doctor` has not seen is taken to be like this one.
std::vector<HostRoom> rooms_of(const std::vector<HostSpec>& hosts, const RunOptions& options);

}  // namespace skein

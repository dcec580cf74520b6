#pragma once

#include <filesystem>

#include "cluster/capacity/cost_model.hh"
#include "cluster/capacity/hardware.hh"
#include "tools/client/launch.hh"

// The resources of the hosts that a run would use, for the cost model.
namespace skein {

// Its keys are from machine_of().
std::filesystem::path hardware_notes_file();
bool share_one_machine(const std::vector<HostSpec>& hosts);

// A machine that `skein doctor` has not seen is taken to be like this one.
std::vector<HostRoom> rooms_of(const std::vector<HostSpec>& hosts, const RunOptions& options);
// The same, but hosts that are all here go by the speed that is noted for a scenario of this name, if any is.
std::vector<HostRoom> rooms_for(const Scenario& scenario, const std::vector<HostSpec>& hosts,
                                const RunOptions& options);
// The same for a run that is about to start. Only the speeds are then from notes.
std::vector<HostRoom> rooms_for(const Scenario& scenario, const ChosenHosts& chosen,
                                const RunOptions& options);
// Notes a speed that was timed here, and returns it. One that is near the last note leaves that in force, so
// that a load which was said to fit still does.
double note_speed(const Scenario& scenario, double hop_ns);

}  // namespace skein

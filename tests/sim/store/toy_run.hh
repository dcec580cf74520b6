#pragma once

#include "sim/store/lab.hh"

// A run with no packets. It stores what a real one does, in the same order: the scenario, a part for each
// host, and mirrors of the parts. A part is lines of text.
namespace skein::sim {

// The client's side. Returns whether any host started. With no `group`, it uses all that answer.
bool launch_toy_run(Lab& lab, Process& client, size_t machine, const std::string& run, unsigned ticks,
                    const std::vector<size_t>& group = {});
// A host's side, from its reservation until it has put the run away.
void take_part_in_toy_run(Lab& lab, Process& process, Archive& archive, Socket& client,
                          const std::string& run);

// The scenario and the counted bytes of each part, in one text.
std::string read_toy_result(Results& results, const std::string& run, const Revision& revision);
// Has the fields of summary.json that the archive reads.
std::string summarize_toy_run(Results& results, const std::string& run, const Revision& revision);

}  // namespace skein::sim

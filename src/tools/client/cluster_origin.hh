#pragma once

#include <string>
#include <vector>

#include "cluster/transport/cluster.hh"

// Tells a cluster whose keys were made anew from a second one on the same machines.
namespace skein {

// The user's folder that has the file, then "on " and that machine's name, the name_for_keys of each cluster
// whose keys are in that folder, and "replaces " and that of each whose keys have been removed from it.
// Then "was in " and each folder, now gone, in which `up` has been tried since it last succeeded.
// Releases up to 0.5.0 gave only the first and third, and 0.3.0 nothing.
using ClusterOrigin = std::vector<std::string>;

std::string name_for_keys(const std::filesystem::path& credentials);
// Leaves a note beside the file, by which origin_here knows of these keys once they are gone. It never fails.
void note_keys(const Cluster& cluster);
// An `up` that is cut short may have left data folders that only this folder's path entitles it to.
void note_try(const Cluster& cluster);
void forget_tries(const Cluster& cluster);
// Of a file that is the user's own.
ClusterOrigin origin_here(const Cluster& cluster);
// Empty if there is no such file.
ClusterOrigin read_origin(const std::filesystem::path& file);

// Whether the earlier cluster's keys have made way for the later one's, in the same folder.
bool takes_place_of(const ClusterOrigin& later, const ClusterOrigin& earlier,
                    const std::string& earlier_keys);

}  // namespace skein

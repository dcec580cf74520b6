#pragma once

#include <filesystem>
#include <span>

#include "results/merge/merge.hh"

namespace skein {

inline constexpr const char* kMirroredTable = "mirrored.csv";

// Adds what mirrors had to a result's `folder`, whose apps/ has what the hosts' disks had, and lists it in
// kMirroredTable. A mirror's folder takes an application's name only if its host's disk is not there.
// Otherwise it goes beside the disk's, if it has anything else. Only a log is ever lengthened.
void add_mirrored_files(const ResultSources& sources, const RunHeader& header,
                        const std::filesystem::path& folder);

}  // namespace skein

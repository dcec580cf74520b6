#pragma once

#include <filesystem>

#include "cluster/store/replicator.hh"

namespace skein {

// Stores the files of record/last_entries.hh that a dead host's keepers have left in `folder`, once they have
// finished. Throws if they do not.
// What the disk cannot take goes to other hosts, if there is a replicator.
void rescue_last_entries(Store& store, Replicator* replicator, const std::string& run,
                         const std::filesystem::path& folder);

}  // namespace skein

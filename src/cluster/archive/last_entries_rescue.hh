#pragma once

#include <filesystem>

#include "cluster/store/store.hh"

namespace skein {

// Stores the files of record/last_entries.hh that a dead host's keepers have left in `folder`, once they have
// finished. Throws if they do not.
void rescue_last_entries(Store& store, const std::string& run, const std::filesystem::path& folder);

}  // namespace skein

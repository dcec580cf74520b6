#pragma once

#include <filesystem>
#include <string>

#include "tools/client/host_directory.hh"

// What the stores show of a run that no host in reach is in. Nothing here changes them.
namespace skein {

struct StoredEnd {
  bool is_recorded = false;  // Some host closed its part, as opposed to all dying in the run.
  bool is_certain = false;   // The run has a result, or every host answered. If not, it may still be going.
  std::string summary;       // The saved result's, if that is within reach.
};

StoredEnd stored_end_of(const HostDirectory& cluster, const std::string& run);
StoredEnd stored_end_of(const std::filesystem::path& store_folder, const std::string& run);

// The summary so far, from all that the hosts recorded, for a run that has no result. It reads every part.
// Empty if it cannot.
std::string summary_of_parts(const std::filesystem::path& store_folder, const std::string& run);

}  // namespace skein

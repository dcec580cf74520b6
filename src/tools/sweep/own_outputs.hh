#pragma once

#include <filesystem>
#include <set>
#include <span>
#include <string>

// Tells what skein wrote from the user's files, by what skein recorded and never by a likely name.
namespace skein {

// Of the `names` in a folder, those of clusters and their hosts. `is_top` is for a folder that is watched for
// its own sake, which never belongs to a host as a whole.
std::set<std::string> entries_of_hosts(const std::filesystem::path& folder,
                                       std::span<const std::string> names, bool is_top);
// Those of results and sweeps.
std::set<std::string> entries_of_results(const std::filesystem::path& folder,
                                         std::span<const std::string> names);

// The files that get this process's standard output or error, directly or down a pipeline, as with tee.
std::set<std::string> own_logs();

}  // namespace skein

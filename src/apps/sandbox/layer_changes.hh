#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <system_error>

#include "apps/sandbox/layers.hh"

// What a run has changed in a layer.
namespace skein {

// Call it before any program runs. The originals cannot say later what was copied, since others may change
// them.
void note_copies(const Layer& layer);

// The first of the old files whose bytes the run may have changed, though it began with no copy that had all
// their names. An earlier mapping, or another name, then still had the old bytes. One that it moved or
// removed is included, since it may have written first. Call this before move_changes().
std::set<std::string> changed_without_copies(const Layer& layer, const std::filesystem::path& runs);

// Gives `to` each file that the run sees under a new name, or with other bytes or another date. `runs` is
// left out. Returns the first error, having moved all that it can.
std::error_code move_changes(const Layer& layer, const std::filesystem::path& to,
                             const std::filesystem::path& runs);

}  // namespace skein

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

// The whole paths of the old files that the run has changed, replaced or removed, though they had not been
// copied beforehand. It may have missed its own change to those: see EarlyCopies. Not after move_changes().
std::set<std::string> changed_without_copies(const Layer& layer, const std::filesystem::path& runs);

// Gives `to` each file that the run sees under a new name, or with other bytes or another date. `runs` is
// left out. Returns the first error, having moved all that it can.
std::error_code move_changes(const Layer& layer, const std::filesystem::path& to,
                             const std::filesystem::path& runs);

}  // namespace skein

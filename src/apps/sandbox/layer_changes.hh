#pragma once

#include <filesystem>
#include <system_error>

#include "apps/sandbox/layers.hh"

// What a run has changed in a layer.
namespace skein {

// Call it before any program runs. The originals cannot say later what was copied, since others may change
// them.
void note_copies(const Layer& layer);

// Gives `to` each file that the run sees under a new name, or with other bytes or another date. `runs` is
// left out. Returns the first error, having moved all that it can.
std::error_code move_changes(const Layer& layer, const std::filesystem::path& to,
                             const std::filesystem::path& runs);

}  // namespace skein

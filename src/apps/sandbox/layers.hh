#pragma once

#include <filesystem>
#include <vector>

#include "apps/sandbox/spec.hh"
#include "base/file_descriptor.hh"

namespace skein {

// Covers each of the folders with an overlay, in the caller's mount namespace. What was there stays in sight,
// and every change goes to a layer that no other namespace has. Returns the folder of the layers.
FileDescriptor cover_with_layers(const ScratchSpec& spec);

// The part of the host's store that has the layers and the output of every run that is under way.
std::filesystem::path folder_of_runs(const ScratchSpec& spec);

// Returns an empty folder whose files will count as written at `place`, though it covers nothing.
std::filesystem::path add_bare_layer(const FileDescriptor& layers, const std::filesystem::path& place);

struct Layer {
  std::filesystem::path place;    // That it covers.
  std::filesystem::path written;  // Has each file that was made or changed there, whole.
};
std::vector<Layer> layers_in(const std::filesystem::path& layers);

}  // namespace skein

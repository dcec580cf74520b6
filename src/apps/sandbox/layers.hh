#pragma once

#include <filesystem>
#include <vector>

#include "apps/sandbox/spec.hh"
#include "base/file_descriptor.hh"

namespace skein {

// Covers each of the folders with an overlay, in the caller's mount namespace. What was there stays in sight,
// and every change goes to a layer that no other namespace has. Returns the folder of the layers.
FileDescriptor cover_with_layers(const ScratchSpec& spec);

struct Layer {
  std::filesystem::path place;    // That it covers.
  std::filesystem::path written;  // Has each file that was made or changed there, whole.
};
std::vector<Layer> layers_in(const std::filesystem::path& layers);

}  // namespace skein

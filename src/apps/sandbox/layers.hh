#pragma once

#include <filesystem>
#include <vector>

#include "apps/sandbox/spec.hh"
#include "base/file_descriptor.hh"

// A layer is an overlay on an image's root, which one station's commands share. Each is mounted in a
// namespace of its own, since every command starts with a copy of all that its namespace has.
namespace skein {

struct StationLayer {
  FileDescriptor space;          // Its mount namespace.
  FileDescriptor machines_root;  // There. It is not the namespace's if skein runs in a chroot.
};

// Call it after mount_common_files(), and before anything covers the folders that the spec names.
void keep_sources_of_layers(const LayersSpec& spec);
// Call it once the common mounts are whole. Throws std::runtime_error with the remedy.
std::vector<StationLayer> mount_layers(const LayersSpec& spec);

struct HeldLayer {
  FileDescriptor root, places;  // The second has what lies between the layer and its image.
};

// These two are for a process with one thread. The first gives it a mount namespace of its own, which still
// has the machine's files, and returns the layer.
HeldLayer enter_space_of_layer(int space, int machines_root);
// Call it after mount_station_files(), whose mounts it brings along.
void make_layer_the_root(const HeldLayer& held, const LaunchSpec& spec);

}  // namespace skein

#pragma once

#include <filesystem>

#include "apps/sandbox/layer_store.hh"
#include "apps/sandbox/spec.hh"

namespace skein {

// Covers a temporary folder, where any program may keep anything. So this looks into no mount below it, puts
// a bound on its mounts and copies, and takes no entry's fault for its own: what gets no layer is read-only.
// `mounts` are the machine's, from before any layer.
void cover_temporary_folder(const FileDescriptor& original, const std::filesystem::path& place,
                            const ScratchSpec& spec, const std::vector<std::filesystem::path>& mounts,
                            LayerStore& store);

}  // namespace skein

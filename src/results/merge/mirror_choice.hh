#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "record/mirror_index.hh"

namespace skein {

// What one holder kept of a host's output.
struct MirrorSource {
  MirrorIndex index;
  std::filesystem::path part;  // A summary needs none.
};

// An entry of apps/, as one mirror has it: an application's folder, or its standard output or error.
struct MirroredEntry {
  const MirrorSource* mirror = nullptr;
  std::map<std::string, const MirroredFile*> files;  // By their paths under apps/.
};

// By name, each entry that any mirror of `host` has. Its best copy comes first: the longest of a log, and of
// a folder the latest that has caught up. Another follows only if it is later, or adds to a file that the
// best one is behind with.
std::map<std::string, std::vector<MirroredEntry>> choose_mirrors(std::span<const MirrorSource> mirrors,
                                                                 HostId host);

}  // namespace skein

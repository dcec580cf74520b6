#pragma once

#include <string>
#include <vector>

namespace skein {

// What a sweep's run is given, besides a copy of the rest of the scenario's folder. Paths start from that
// folder.
struct FolderRules {
  std::vector<std::string> inputs;   // Shown in place, read-only.
  std::vector<std::string> ignored;  // Patterns for what is left out.
  std::vector<std::string> outputs;  // skein's own, which are left out too.
};

}  // namespace skein

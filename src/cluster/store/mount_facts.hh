#pragma once

#include <string>

namespace skein {

// A line of /proc/self/mountinfo. Reading that makes no call to the file system.
struct MountFacts {
  std::string id, device, type, source, options;
};

// The first mount with that value, or an empty one.
MountFacts find_mount(std::string MountFacts::*key, const std::string& value);

}  // namespace skein

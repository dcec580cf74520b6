#pragma once

#include <chrono>
#include <map>

#include "cluster/store/object.hh"

namespace skein {

// The objects that a process has written or read through, each with its file's FileTimes::changed then. It is
// never stored, since anything may happen to a disk while its host is off.
using SoundFiles = std::map<ObjectKey, std::chrono::nanoseconds>;

}  // namespace skein

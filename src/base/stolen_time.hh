#pragma once

#include <filesystem>

#include "base/cores.hh"
#include "base/time.hh"

namespace skein {

// For how long, since it started, this machine's hypervisor has run something else while one of these cores
// had work, summed over them. It grows in steps of 10 ms, and is 0 on bare metal.
Nanos stolen_time(const Cores& cores, const std::filesystem::path& stat_file = "/proc/stat");

}  // namespace skein

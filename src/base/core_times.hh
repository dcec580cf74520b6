#pragma once

#include <filesystem>

#include "base/cores.hh"
#include "base/time.hh"

// What some cores have done since this machine started, summed over them. It grows in steps of 10 ms.
namespace skein {

// For how long the hypervisor has run something else while one of them had work. It is 0 on bare metal.
Nanos stolen_time(const Cores& cores, const std::filesystem::path& stat_file = "/proc/stat");
// The same for each of them.
std::vector<Nanos> stolen_times(const Cores& cores, const std::filesystem::path& stat_file = "/proc/stat");

// For how long they have run any program, or the kernel.
Nanos working_time(const Cores& cores, const std::filesystem::path& stat_file = "/proc/stat");

}  // namespace skein

#pragma once

#include <filesystem>
#include <optional>

namespace skein {

// What a container or a systemd unit allows this process: the tightest among its cgroup and those above it.
struct CgroupLimits {
  std::optional<double> cores;  // Processor time for each second. Past it, every thread is stopped.
  std::optional<double> memory_bytes;
  std::optional<double> free_memory_bytes;  // Files' cached pages count as free.
  std::optional<double> tasks;              // Threads and processes.
  std::optional<double> free_tasks;         // How many more of them may start now.
};

// Reads cgroups of either version, from /proc and /sys under `root`.
CgroupLimits cgroup_limits(const std::filesystem::path& root = "/");

// What the machine has, or less if the process's cores, its limits or its cgroup say so.
unsigned usable_cores();
double usable_memory_bytes();
// The part of that which nothing has just now.
double free_memory_bytes();
// Whether the machine or the cgroup has only its last eighth left, and no more than 512 MiB.
bool is_memory_short(const std::filesystem::path& root = "/");

}  // namespace skein

#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "apps/sandbox/stations.hh"
#include "base/file_descriptor.hh"

namespace skein {

inline constexpr const char* kSharedMemory = "/dev/shm";
// Init has no use for /sys, and each application covers it again with its own.
inline constexpr const char* kStationsFolder = "/sys";

// In a new mount and PID namespace: mounts its own /proc, and an /etc in which the files that say how names
// are looked up are its own. Returns the folder where stations keep theirs, which start from `hosts_file`.
FileDescriptor mount_common_files(std::string_view hosts_file);

// If the folder is in the machine's /dev/shm, every station's /dev/shm gets the entry that holds it.
void keep_in_sight(const std::filesystem::path& folder);

// Puts each station's /dev/shm in this folder, under its host name.
void put_own_memory_in(const std::filesystem::path& folder);

// Gives the calling thread a mount namespace of its own.
void take_own_mounts();
// Mounts the /proc of the caller's PID namespace.
void mount_own_processes();

// In such a namespace, mounts the station's own /etc/hosts, /etc/resolv.conf, identity
// and /dev/shm, which the station's first process makes. /sys and /dev/mqueue show the network and IPC
// namespaces that it is in, and the machine's mounts below /sys stay. It moves to `start`, if that exists.
// A device shares its endpoint's /etc/hosts.
void mount_station_files(const Station& station, const std::filesystem::path& start);

// Covers the parent of `place` with a folder that any user may enter, and mounts `folder` at `place`.
void show_folder(const std::filesystem::path& folder, const std::filesystem::path& place);

// Drops the kernel's cache of names under /proc. The names under /proc/sys/net are alike in every network
// namespace and share one hash chain, so each station's would make the next one's slower to find.
void forget_proc_names();

// Within the stations' folder.
std::string hosts_file_name(uint32_t station);

}  // namespace skein

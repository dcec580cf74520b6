#pragma once

#include <optional>
#include <string>

#include "cluster/store/disk.hh"
#include "cluster/store/object.hh"

// The folders inside a store.
namespace skein {

inline constexpr const char* kRunsFolder = "runs";
inline constexpr const char* kOpenFolder = "open";
inline constexpr const char* kDamagedFolder = "damaged";
inline constexpr const char* kRemovedFolder = "removed";
// Holds the tombstones that turned out to be another cluster's.
inline constexpr const char* kWithdrawnFolder = "withdrawn";
// Holds a file RUN, with its own identity and a Roll of disks in it, for each run that this disk's host has
// been in.
inline constexpr const char* kAttendedFolder = "attended";
inline constexpr const char* kMirroredFolder = "mirrored";
inline constexpr const char* kVouchedFolder = "vouched";
inline constexpr const char* kIndexesFolder = "indexes";
// Holds small files that make room for a tombstone by going.
inline constexpr const char* kSpareFolder = "spare";
// Holds a folder RUN.N of applications' output for each host that has yet to make an object of it.
inline constexpr const char* kUnsavedFolder = "unsaved";

// An empty file. From the time that it is there, a tombstone in runs/ can only be another store's.
inline constexpr const char* kLayoutMark = "layout-2";

inline std::string path_in(std::string folder, const std::string& name) { return (folder += '/') += name; }

inline std::string aside_path(const ObjectKey& key) { return path_in(kDamagedFolder, key.text()); }

bool is_run_name(const std::string& run);
// Whether skein may have written a file of this name into a run's folder. It never puts a dot in one.
bool may_be_object(const ObjectKey& key);
// Whether a folder in runs/ is a backup that was put there whole, and no run.
bool is_nest(Disk& disk, const std::string& name);

// None if the system cannot read the folder.
std::vector<std::string> readable_names_in(Disk& disk, const std::string& folder);
// Null if there is no such file. Throws Unreadable.
std::unique_ptr<DiskFile> open_object_file(Disk& disk, const std::string& path);
// A note or a tombstone. Of any other file, only the start.
std::string read_small_file(const DiskFile& file);
// What the file's header and seal say. Nothing if it is missing or they cannot be read.
std::optional<ObjectInfo> sealed_info(Disk& disk, const std::string& path);

}  // namespace skein

#include "apps/sandbox/mount_calls.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <mntent.h>
#include <sys/mount.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#ifndef MOUNT_ATTR_RDONLY  // Before glibc 2.36.
#include <linux/mount.h>
#endif

#include <algorithm>
#include <array>
#include <set>

namespace skein {
namespace {

namespace fs = std::filesystem;

// In a user namespace, a new /proc or /sys is refused unless it treats access times as the machine's does.
unsigned long access_time_flags(const fs::path& folder) {
  struct statvfs status {};
  check_call(statvfs(folder.c_str(), &status), fmt::format("read how {} is mounted", folder.string()));
  unsigned long flags = (status.f_flag & ST_NODIRATIME) != 0 ? MS_NODIRATIME : 0;
  if ((status.f_flag & ST_NOATIME) != 0) return flags | MS_NOATIME;
  return flags | ((status.f_flag & ST_RELATIME) != 0 ? MS_RELATIME : MS_STRICTATIME);
}

}  // namespace

void mount_new(const char* type, const fs::path& folder, unsigned long flags, const char* options) {
  check_call(mount(type, folder.c_str(), type, flags | access_time_flags(folder), options),
             fmt::format("mount {} on {}", type, folder.string()));
}

void bind_tree(const fs::path& from, const fs::path& to) {
  check_call(mount(from.c_str(), to.c_str(), nullptr, MS_BIND | MS_REC, nullptr), "mount " + to.string());
}

void bind_read_only(const fs::path& from, const fs::path& to) {
  bind_tree(from, to);
  const mount_attr change{.attr_set = MOUNT_ATTR_RDONLY};
  check_call(syscall(SYS_mount_setattr, AT_FDCWD, to.c_str(), AT_RECURSIVE, &change, sizeof change),
             fmt::format("make {} read-only, as Linux 5.12 and later can", to.string()));
}

std::vector<fs::path> mount_places() {
  const std::unique_ptr<FILE, int (*)(FILE*)> table{setmntent("/proc/self/mounts", "re"), endmntent};
  if (!table) throw_system_error("list the mounts");
  std::set<fs::path> all;
  std::array<char, 8192> text{};
  for (mntent entry{}; getmntent_r(table.get(), &entry, text.data(), text.size()) != nullptr;)
    all.emplace(entry.mnt_dir);
  return {all.begin(), all.end()};
}

FileDescriptor hold_place(const fs::path& place) {
  return {open(place.c_str(), O_PATH | O_CLOEXEC), "open " + place.string()};
}

fs::path path_of_held(const FileDescriptor& place) { return fmt::format("/proc/self/fd/{}", place.get()); }

bool is_at_or_below(const fs::path& path, const fs::path& folder) {
  return std::mismatch(folder.begin(), folder.end(), path.begin(), path.end()).first == folder.end();
}

}  // namespace skein

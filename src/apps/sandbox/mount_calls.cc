#include "apps/sandbox/mount_calls.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <mntent.h>
#include <sys/mount.h>
#include <sys/statvfs.h>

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

// A user namespace may not drop a mount's other flags. A remount that names none for access times keeps
// those.
int remount_read_only(const fs::path& place) {
  struct statvfs status {};
  if (statvfs(place.c_str(), &status) != 0) return -1;
  static_assert(int{ST_NOSUID} == MS_NOSUID && int{ST_NODEV} == MS_NODEV && int{ST_NOEXEC} == MS_NOEXEC);
  const unsigned long kept = status.f_flag & (ST_NOSUID | ST_NODEV | ST_NOEXEC);
  return mount(nullptr, place.c_str(), nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY | kept, nullptr);
}

}  // namespace

void mount_new(const char* type, const fs::path& folder, unsigned long flags, const char* options) {
  check_call(mount(type, folder.c_str(), type, flags | access_time_flags(folder), options),
             fmt::format("mount {} on {}", type, folder.string()));
}

void bind_tree(const fs::path& from, const fs::path& to) {
  check_call(mount(from.c_str(), to.c_str(), nullptr, MS_BIND | MS_REC, nullptr), "mount " + to.string());
}

// One mount at a time, since mount_setattr(2) needs Linux 5.12. Those that are covered or out of reach are so
// for the programs too.
void bind_read_only(const fs::path& from, const fs::path& to) {
  bind_tree(from, to);
  check_call(remount_read_only(to), fmt::format("make {} read-only", to.string()));
  for (const fs::path& place : mount_places()) {
    if (!is_at_or_below(place, to) || remount_read_only(place) == 0) continue;
    if (errno != ENOENT && errno != ENOTDIR && errno != EACCES && errno != EINVAL)
      throw_system_error(fmt::format("make {} read-only", place.string()));
  }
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

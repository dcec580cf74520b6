#include "apps/sandbox/mounts.hh"

#include <fmt/format.h>
#include <sched.h>
#include <sys/mount.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "apps/sandbox/identity.hh"
#include "apps/sandbox/mount_calls.hh"
#include "base/errors.hh"
#include "base/files.hh"
#include "base/text.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

constexpr const char* kKeptMounts = "/sys/below";
constexpr const char* kOwnMemory = "/sys/shm";  // Has each station's /dev/shm.
constexpr const char* kNeededMemory = "/sys/needed";
constexpr const char* kNameSwitch = "/etc/nsswitch.conf";
constexpr unsigned long kInert = MS_NOSUID | MS_NODEV | MS_NOEXEC;

void mount_empty_folder(const fs::path& folder) { mount_new("tmpfs", folder, kInert, "mode=755"); }

// Whether a mount there would cover the endpoint's interfaces. LXC has the machine's as a mount.
bool covers_interfaces(std::string_view place) {
  const std::string folder = std::string{place} + '/';
  return std::ranges::any_of(
      std::array{"/sys/class/net/", "/sys/devices/virtual/net/"},
      [&](std::string_view own) { return own.starts_with(folder) || folder.starts_with(own); });
}

// Such as fs/cgroup, but none that is below another.
std::vector<fs::path> mounts_below_sys() {
  constexpr std::string_view kPrefix = "/sys/";
  std::vector<fs::path> outermost;
  for (const fs::path& whole : mount_places()) {
    if (!whole.native().starts_with(kPrefix) || covers_interfaces(whole.native())) continue;
    const fs::path place = whole.native().substr(kPrefix.size());
    if (outermost.empty() || !is_at_or_below(place, outermost.back())) outermost.push_back(place);
  }
  return outermost;
}

// Mounts the stations' folder, and keeps in it what was mounted below /sys, beside a list of their places.
void cover_sys() {
  const std::vector<fs::path> places = mounts_below_sys();
  const FileDescriptor covered = hold_place("/sys");
  mount_empty_folder(kStationsFolder);
  const fs::path kept = kKeptMounts;
  fs::create_directory(kept);
  std::string list;
  for (const fs::path& place : places) {
    std::error_code hidden;
    if (!fs::is_directory(path_of_held(covered) / place, hidden)) continue;
    fs::create_directories(kept / place);
    bind_tree(path_of_held(covered) / place, kept / place);
    list += place.native() + '\n';
  }
  write_file(kept / "places", list);
}

void mount_own_sys() {
  const FileDescriptor kept = hold_place(kKeptMounts);
  const std::string list = read_file(path_of_held(kept) / "places");
  mount_new("sysfs", "/sys", kInert | MS_RDONLY);
  for (std::string_view rest = list; !rest.empty();) {
    const fs::path place = take_line(rest);
    std::error_code hidden;
    if (fs::is_directory("/sys" / place, hidden)) bind_tree(path_of_held(kept) / place, "/sys" / place);
  }
}

void write_for_all(const fs::path& file, std::string_view text) {
  write_file(file, text);
  fs::permissions(file, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add);
}

// Another source of host names, such as systemd-resolved or Avahi, would answer for the machine's network
// over a socket that the sandbox shares.
std::string with_own_sources_of_hosts(std::string_view name_switch) {
  std::string text = "hosts: files dns\n";
  while (!name_switch.empty()) {
    const std::string_view line = take_line(name_switch);
    if (trimmed(line.substr(0, line.find(':'))) != "hosts") text.append(line) += '\n';
  }
  return text;
}

// An entry that has gone since it was listed is left empty.
void mirror(const fs::directory_entry& entry, const fs::path& copy) {
  std::error_code gone;
  if (entry.is_symlink(gone)) return fs::copy_symlink(entry, copy, gone);
  if (entry.is_directory(gone)) {
    fs::create_directory(copy);
  } else {
    write_file(copy, "");
  }
  if (mount(entry.path().c_str(), copy.c_str(), nullptr, MS_BIND | MS_REC, nullptr) < 0 && errno != ENOENT)
    throw_system_error("share " + entry.path().string());
}

// Mounts a copy of /etc, because mounting over single files is not enough. When an editor or a DHCP client
// renames a new one into place on the machine, the kernel removes whatever is mounted on the old one, in
// every namespace.
void replace_etc(const fs::path& draft) {
  fs::create_directory(draft);
  mount_empty_folder(draft);
  for (const char* const own : {"hosts", "resolv.conf", "hostname", "machine-id", "host.conf", "gai.conf"})
    write_for_all(draft / own, "");
  write_for_all(draft / "nsswitch.conf",
                with_own_sources_of_hosts(fs::exists(kNameSwitch) ? read_file(kNameSwitch) : ""));
  for (const fs::directory_entry& entry : fs::directory_iterator{"/etc"}) {
    // Without that file, gethostid(3) goes by the station's address.
    if (const fs::path copy = draft / entry.path().filename();
        !fs::exists(copy) && copy.filename() != "hostid")
      mirror(entry, copy);
  }
  check_call(mount(draft.c_str(), "/etc", nullptr, MS_MOVE, nullptr), "cover /etc");
}

// With no name server, an unknown name fails at once and sends no packet into the run.
std::string resolver_file(const std::vector<std::string>& name_servers) {
  if (name_servers.empty()) return "nameserver 127.0.0.1\n";
  return fmt::format("nameserver {}\n", fmt::join(name_servers, "\nnameserver "));
}

// Several of a station's processes may start at once, and the first whole copy wins. Those of two images may
// have one number, so a draft has a random name.
template <typename Text>
void cover_with_own(const char* file, const std::string& name, Text first_text) {
  const fs::path own = fs::path{kStationsFolder} / name;
  if (!fs::exists(own)) {
    const fs::path draft = fmt::format("{}.{}", own.string(), trimmed(new_boot_id()));
    write_for_all(draft, first_text());
    if (link(draft.c_str(), own.c_str()) < 0 && errno != EEXIST) throw_system_error("make " + own.string());
    fs::remove(draft);
  }
  check_call(mount(own.c_str(), file, nullptr, MS_BIND, nullptr), fmt::format("cover {}", file));
}

void mount_own_identity(const StationSpec& station, uint32_t number) {
  cover_with_own("/etc/hostname", fmt::format("hostname-{}", number),
                 [&] { return station.host_name + '\n'; });
  for (const char* const file : {"/etc/machine-id", "/var/lib/dbus/machine-id"}) {
    if (std::error_code hidden; fs::exists(file, hidden))
      cover_with_own(file, fmt::format("machine-id-{}", number), [&] { return machine_id_of(station); });
  }
  cover_with_own("/proc/sys/kernel/random/boot_id", fmt::format("boot_id-{}", number), new_boot_id);
}

// All stations' folders are in one file system, so that together they can fill no more than one /dev/shm.
FileDescriptor hold_own_memory(const std::string& host_name) {
  const fs::path own = fs::path{kOwnMemory} / host_name;
  fs::create_directory(own);
  fs::permissions(own, fs::perms::all | fs::perms::sticky_bit);
  return hold_place(own);
}

void mount_own_memory(const FileDescriptor& own, const FileDescriptor& needed) {
  if (fs::is_directory("/dev/mqueue")) mount_new("mqueue", "/dev/mqueue", kInert);
  if (!fs::is_directory(kSharedMemory)) return;
  bind_tree(path_of_held(own), kSharedMemory);
  for (const fs::path& folder : fs::directory_iterator{path_of_held(needed)}) {
    fs::create_directory(kSharedMemory / folder.filename());
    bind_tree(folder, kSharedMemory / folder.filename());
  }
}

}  // namespace

FileDescriptor mount_common_files(std::string_view hosts_file) {
  check_call(mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr), "keep the sandbox's mounts to itself");
  mount_own_processes();
  const fs::path folder = kStationsFolder;
  cover_sys();
  write_file(folder / "hosts", hosts_file);
  replace_etc(folder / "etc");
  fs::create_directory(kOwnMemory);
  mount_new("tmpfs", kOwnMemory, MS_NOSUID | MS_NODEV, "mode=755");
  fs::create_directory(kNeededMemory);
  // A container may mount a /proc only if its parent has one with nothing covered, even out of sight.
  fs::create_directory(folder / "proc");
  bind_tree("/proc", folder / "proc");
  // This cache would answer from the machine's own files.
  if (fs::exists("/run/nscd")) mount_empty_folder("/run/nscd");
  return hold_place(folder);
}

void keep_in_sight(const fs::path& folder) {
  std::error_code absent;
  const fs::path memory = fs::canonical(kSharedMemory, absent), real = fs::canonical(folder, absent);
  if (memory.empty() || real == memory || !is_at_or_below(real, memory)) return;
  const fs::path name = *real.lexically_relative(memory).begin();
  if (fs::create_directory(kNeededMemory / name)) bind_tree(memory / name, kNeededMemory / name);
}

void put_own_memory_in(const fs::path& folder) { bind_tree(folder, kOwnMemory); }

void mount_own_processes() { mount_new("proc", "/proc", kInert); }

void take_own_mounts() { check_call(unshare(CLONE_NEWNS), "make a mount namespace"); }

void mount_station_files(const Station& station, const fs::path& start) {
  const uint32_t number = station.number;
  cover_with_own("/etc/hosts", hosts_file_name(station.is_device ? station.owner : number),
                 [] { return read_file(fs::path{kStationsFolder} / "hosts"); });
  cover_with_own("/etc/resolv.conf", fmt::format("resolv.conf-{}", number),
                 [&] { return resolver_file(station.name_servers); });
  // A name stands for both of its addresses, IPv4 first.
  cover_with_own("/etc/host.conf", fmt::format("host.conf-{}", number), [] { return "multi on\n"; });
  cover_with_own("/etc/gai.conf", fmt::format("gai.conf-{}", number),
                 [] { return "precedence ::ffff:0:0/96 100\n"; });
  mount_own_identity(station, number);
  // Programs that are made for containers print there. Init's own streams are the host's.
  bind_tree("/proc/self/fd", "/proc/1/fd");
  const FileDescriptor own_memory = hold_own_memory(station.host_name),
                       needed_memory = hold_place(kNeededMemory);
  mount_own_sys();
  std::error_code absent;
  fs::current_path(start, absent);  // First, since it may be the machine's /dev/shm.
  mount_own_memory(own_memory, needed_memory);
}

void show_folder(const fs::path& folder, const fs::path& place) {
  fs::create_directories(place.parent_path());  // A sweep's run has a /tmp of its own.
  mount_empty_folder(place.parent_path());
  fs::create_directory(place);
  bind_tree(folder, place);
}

void forget_proc_names() { mount_new("proc", "/proc", kInert | MS_REMOUNT); }

std::string hosts_file_name(uint32_t station) { return fmt::format("hosts-{}", station); }

}  // namespace skein

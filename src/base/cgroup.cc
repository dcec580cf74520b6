#include "base/cgroup.hh"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>

#include "base/cores.hh"

namespace skein {
namespace {

// No limit is written as "max" in version 2, and as -1 or nearly 2^63 in version 1.
std::optional<double> read_limit(std::istream& file) {
  constexpr double kBoundless = 1e18;
  double value = 0;
  return file >> value && value > 0 && value < kBoundless ? std::optional{value} : std::nullopt;
}

std::optional<double> read_limit(const std::filesystem::path& path) {
  std::ifstream file{path};
  return read_limit(file);
}

// Of the numbers that follow those labels, at the start of a line. Nothing if no line has one.
std::optional<double> sum_of(const std::filesystem::path& path,
                             std::initializer_list<std::string_view> labels) {
  std::ifstream file{path};
  std::optional<double> sum;
  double value = 0;
  for (std::string label, rest; file >> label >> value; std::getline(file, rest)) {
    if (std::ranges::count(labels, label) > 0) sum = sum.value_or(0) + value;
  }
  return sum;
}

void tighten(std::optional<double>& limit, std::optional<double> value, std::optional<double> divisor = 1) {
  if (value && divisor) limit = std::min(limit.value_or(INFINITY), *value / *divisor);
}

void tighten_by_folder(CgroupLimits& limits, const std::filesystem::path& folder) {
  std::ifstream quota_and_period{folder / "cpu.max"};
  const std::optional<double> quota = read_limit(quota_and_period);
  tighten(limits.cores, quota, read_limit(quota_and_period));
  tighten(limits.cores, read_limit(folder / "cpu.cfs_quota_us"), read_limit(folder / "cpu.cfs_period_us"));
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    const std::optional<double> most = read_limit(folder / name);
    if (!most) continue;
    tighten(limits.memory_bytes, most);
    std::optional<double> used = sum_of(folder / "memory.stat", {"total_rss", "total_shmem"});  // Version 1.
    if (!used) used = sum_of(folder / "memory.stat", {"anon", "shmem"});
    tighten(limits.free_memory_bytes, *most - used.value_or(0));
  }
  const std::optional<double> tasks = read_limit(folder / "pids.max");
  tighten(limits.tasks, tasks);
  if (tasks)
    tighten(limits.free_tasks, std::max(0.0, *tasks - read_limit(folder / "pids.current").value_or(0)));
}

}  // namespace

CgroupLimits cgroup_limits(const std::filesystem::path& root) {
  CgroupLimits limits;
  std::ifstream file{root / "proc/self/cgroup"};
  // A line is ID:CONTROLLERS:PATH. Version 2 names no controllers; version 1 mounts each set under its name.
  for (std::string id, controllers, path;
       std::getline(file, id, ':') && std::getline(file, controllers, ':') && std::getline(file, path);) {
    std::filesystem::path folder = root / "sys/fs/cgroup" / controllers;
    tighten_by_folder(limits, folder);
    for (const std::filesystem::path& step : std::filesystem::path{path}.relative_path())
      tighten_by_folder(limits, folder /= step);
  }
  return limits;
}

unsigned usable_cores() {
  const auto allowed = static_cast<double>(allowed_cores().size());
  return static_cast<unsigned>(std::clamp(cgroup_limits().cores.value_or(allowed), 1.0, allowed));
}

double usable_memory_bytes() {
  const double physical =
      static_cast<double>(::sysconf(_SC_PHYS_PAGES)) * static_cast<double>(::sysconf(_SC_PAGESIZE));
  double usable = std::min(physical, cgroup_limits().memory_bytes.value_or(physical));
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA}) {
    if (rlimit limit{}; ::getrlimit(resource, &limit) == 0)
      usable = std::min(usable, static_cast<double>(limit.rlim_cur));
  }
  return usable;
}

double free_memory_bytes() {
  const double all = usable_memory_bytes();
  return std::min({all, cgroup_limits().free_memory_bytes.value_or(all),
                   1024 * sum_of("/proc/meminfo", {"MemAvailable:"}).value_or(all)});
}

bool is_memory_short(const std::filesystem::path& root) {
  static constexpr double kPlenty = 512 << 20, kBytesPerKib = 1024;
  const auto is_short = [](std::optional<double> free, std::optional<double> all, double unit) {
    return free && all && *free * unit < std::min(kPlenty, *all * unit / 8);
  };
  const CgroupLimits limits = cgroup_limits(root);
  const std::filesystem::path machine = root / "proc/meminfo";
  return is_short(limits.free_memory_bytes, limits.memory_bytes, 1) ||
         is_short(sum_of(machine, {"MemAvailable:"}), sum_of(machine, {"MemTotal:"}), kBytesPerKib);
}

}  // namespace skein

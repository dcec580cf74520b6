#include "cluster/store/site.hh"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <set>

#include "base/file_descriptor.hh"
#include "base/files.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

constexpr const char* kBootId = "/proc/sys/kernel/random/boot_id";
constexpr const char* kInMemory = "(memory)";

// Adds the disks beneath a block device. A loop device, or another with no hardware, may lead anywhere.
bool find_disks(const fs::path& about, std::set<std::string>& disks) {
  std::error_code hidden;
  if (fs::exists(about / "partition", hidden)) return find_disks(about / "..", disks);
  const std::vector<fs::path> below(fs::directory_iterator(about / "slaves", hidden), {});
  if (!below.empty())
    return std::ranges::all_of(below, [&](const fs::path& each) { return find_disks(each, disks); });
  if (!fs::exists(about / "device", hidden)) return false;
  disks.insert(fs::canonical(about / "device").filename());  // The namespaces of an NVMe drive share it.
  return true;
}

uint32_t file_system_of(const fs::path& path) {
  struct statfs facts {};
  check_call(::statfs(path.c_str(), &facts), "look at " + path.string());
  return static_cast<uint32_t>(facts.f_type);
}

std::string disk_of_folder(const fs::path& folder, const std::string& boot_id) {
  constexpr uint32_t kZfsMagic = 0x2fc12fc1;
  // LXC and systemd-nspawn mount an id of the container's own there.
  if (file_system_of(kBootId) != PROC_SUPER_MAGIC) return "";
  struct stat facts {};
  check_call(::stat(folder.c_str(), &facts), "look at " + folder.string());
  const std::string device = fmt::format("{}:{}", major(facts.st_dev), minor(facts.st_dev));
  const uint32_t type = file_system_of(folder);
  std::set<std::string> disks;
  if (type == TMPFS_MAGIC) {
    disks = {kInMemory + device};
  } else if (type != BTRFS_SUPER_MAGIC && type != kZfsMagic &&
             !find_disks("/sys/dev/block/" + device, disks)) {
    return "";
  }
  return disks.size() == 1 ? fmt::format("{}/{}/", boot_id, *disks.begin()) : boot_id + '/';
}

}  // namespace

StoreSite site_of_folder(const std::filesystem::path& folder, std::string address) {
  const std::string boot_id = read_file(kBootId);
  return {disk_of_folder(folder, boot_id), boot_id, std::move(address)};
}

unsigned StoreSites::disks(std::span<const HostId> hosts) const {
  std::set<std::string_view> names;
  for (const HostId host : hosts) names.insert(sites_[index_of(host)].disk);
  return static_cast<unsigned>(std::ranges::count_if(names, [&](std::string_view name) {
    const auto next = names.upper_bound(name);
    return next == names.end() || !next->starts_with(name);
  }));
}

unsigned StoreSites::lasting_disks(std::vector<HostId> hosts) const {
  const bool has_any = !hosts.empty();
  std::erase_if(
      hosts, [&](HostId host) { return sites_[index_of(host)].disk.find(kInMemory) != std::string::npos; });
  return std::max(disks(hosts), has_any ? 1U : 0U);
}

unsigned StoreSites::distinct(std::span<const HostId> hosts, std::string StoreSite::*trait) const {
  std::set<std::string_view> seen;
  for (const HostId host : hosts) seen.insert(sites_[index_of(host)].*trait);
  return static_cast<unsigned>(seen.size());
}

bool StoreSites::are_huddled(std::span<const HostId> holders) const {
  const auto is_elsewhere = [&](const StoreSite& site) { return site.address != sites_.front().address; };
  return disks(holders) < 2 && distinct(holders, &StoreSite::address) < 2 &&
         std::ranges::any_of(sites_, is_elsewhere);
}

std::vector<HostId> StoreSites::further_holders(std::vector<HostId> holders, std::vector<HostId> candidates,
                                                size_t wanted) const {
  std::erase_if(candidates, [&](HostId host) { return std::ranges::count(holders, host) > 0; });
  std::vector<HostId> chosen;
  while (!candidates.empty()) {
    // A bit for each trait that a candidate adds, with the disk's the highest.
    std::vector<unsigned> gains(candidates.size());
    for (const auto trait : {&StoreSite::disk, &StoreSite::machine, &StoreSite::address}) {
      const bool is_disk = trait == &StoreSite::disk;
      if ((is_disk ? disks(holders) : distinct(holders, trait)) >= kWantedCopies) continue;
      for (size_t at = 0; at < candidates.size(); ++at) {
        const std::string& its = sites_[index_of(candidates[at])].*trait;
        const bool is_new = std::ranges::none_of(holders, [&](HostId holder) {
          const std::string& held = sites_[index_of(holder)].*trait;
          return is_disk ? held.starts_with(its) : held == its;
        });
        gains[at] = 2 * gains[at] + (is_new ? 1 : 0);
      }
    }
    const auto best = std::ranges::max_element(gains);
    if (*best == 0 && holders.size() >= wanted) break;
    const HostId host = candidates[best - gains.begin()];
    holders.push_back(host);
    chosen.push_back(host);
    std::erase(candidates, host);
  }
  return chosen;
}

}  // namespace skein

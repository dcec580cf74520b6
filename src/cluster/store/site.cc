#include "cluster/store/site.hh"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <regex>
#include <set>

#include "base/file_descriptor.hh"
#include "base/files.hh"
#include "cluster/store/mount_facts.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

// Stands for all of a machine's file systems that do not say which disk they are on, and may share one.
constexpr const char* kPooledDisk = "pooled";

// A volume of several disks counts as the first.
std::string whole_disk_of(const fs::path& about) {
  std::error_code hidden;
  if (fs::exists(about / "partition", hidden)) return whole_disk_of(about / "..");
  const std::set<fs::path> below(fs::directory_iterator(about / "slaves", hidden), fs::directory_iterator{});
  return below.empty() ? read_file(about / "dev") : whole_disk_of(*below.begin());
}

std::string disk_of_folder(const fs::path& folder, const std::string& machine, bool is_upper_layer) {
  struct stat facts {};
  check_call(::stat(folder.c_str(), &facts), "look at " + folder.string());
  const std::string device = fmt::format("{}:{}", major(facts.st_dev), minor(facts.st_dev));
  // A subvolume of btrfs has none.
  const auto [id, number, type, source, options] = find_mount(&MountFacts::device, device);
  if (source.starts_with("//")) return source.substr(0, source.find('/', 2));
  if (const size_t end = source.find(":/"); end != std::string::npos) return source.substr(0, end);
  std::error_code hidden;
  if (const fs::path about = "/sys/dev/block/" + device; fs::exists(about / "dev", hidden))
    return machine + whole_disk_of(about);
  std::smatch upper;
  if (type == "overlay" && !is_upper_layer &&
      std::regex_search(options, upper, std::regex("upperdir=(/[^,]*)")) && fs::exists(upper.str(1), hidden))
    return disk_of_folder(upper.str(1), machine, true);
  const bool is_pooled = major(facts.st_dev) == 0 && type != "tmpfs";
  return machine + (is_pooled ? kPooledDisk : device);
}

}  // namespace

StoreSite site_of_folder(const std::filesystem::path& folder, std::string address) {
  const std::string machine = read_file("/proc/sys/kernel/random/boot_id");
  return {disk_of_folder(folder, machine, false), machine, std::move(address)};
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
      if (distinct(holders, trait) >= kWantedCopies) continue;
      const auto trait_of = [&](HostId host) -> const std::string& { return sites_[index_of(host)].*trait; };
      for (size_t at = 0; at < candidates.size(); ++at) {
        const bool is_new = std::ranges::count(holders, trait_of(candidates[at]), trait_of) == 0;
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

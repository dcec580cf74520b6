#include "cluster/store/site.hh"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <sstream>

#include "base/file_descriptor.hh"
#include "base/files.hh"

namespace skein {
namespace {

// Empty unless what is mounted as that device is SERVER:/PATH or //SERVER/PATH.
std::string file_server_of(const std::string& device) {
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line, skipped, number, source; std::getline(mounts, line);) {
    std::istringstream(line) >> skipped >> skipped >> number;
    if (number != device) continue;
    std::istringstream(line.substr(line.find(" - ") + 1)) >> skipped >> skipped >> source;
    if (source.starts_with("//")) return source.substr(0, source.find('/', 2));
    if (const size_t end = source.find(":/"); end != std::string::npos) return source.substr(0, end);
  }
  return {};
}

std::string whole_disk_of(const std::string& device) {
  const std::filesystem::path about = "/sys/dev/block/" + device;
  std::error_code hidden;
  return std::filesystem::exists(about / "partition", hidden) ? read_file(about / "../dev") : device;
}

}  // namespace

StoreSite site_of_folder(const std::filesystem::path& folder, std::string address) {
  struct stat facts {};
  check_call(::stat(folder.c_str(), &facts), "look at " + folder.string());
  const std::string device = fmt::format("{}:{}", major(facts.st_dev), minor(facts.st_dev));
  const std::string machine = read_file("/proc/sys/kernel/random/boot_id");
  const std::string server = file_server_of(device);
  return {server.empty() ? machine + whole_disk_of(device) : server, machine, std::move(address)};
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

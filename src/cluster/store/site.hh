#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/ids.hh"

// Hosts that share a disk or a machine lose their copies together. This says who should hold one.
namespace skein {

inline constexpr unsigned kWantedCopies = 3;

// Where a host's store lies. The texts mean nothing but for being the same as another host's.
struct StoreSite {
  std::string disk, machine, address;
};

// Of a folder on this machine.
StoreSite site_of_folder(const std::filesystem::path& folder, std::string address);

// The sites of a cluster's hosts.
class StoreSites {
 public:
  explicit StoreSites(std::vector<StoreSite> sites) : sites_(std::move(sites)) {}

  unsigned disks(std::span<const HostId> hosts) const { return distinct(hosts, &StoreSite::disk); }
  // Whether they have one disk and one address, though the cluster has other addresses.
  bool are_huddled(std::span<const HostId> holders) const;
  // The candidates that bring the holders up to `wanted`, and to three disks, machines and addresses, as far
  // as they can. Of those that add as much, the earlier is taken.
  std::vector<HostId> further_holders(std::vector<HostId> holders, std::vector<HostId> candidates,
                                      size_t wanted = kWantedCopies) const;

 private:
  unsigned distinct(std::span<const HostId> hosts, std::string StoreSite::*trait) const;

  std::vector<StoreSite> sites_;
};

}  // namespace skein

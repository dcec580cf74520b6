#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/ids.hh"

// Hosts that share a disk or a machine lose their copies together. This says who should hold one.
namespace skein {

inline constexpr unsigned kWantedCopies = 3;

// Where a host's store lies.
struct StoreSite {
  // Only as far as it is known: "KERNEL/DISK/", "KERNEL/" or "". A site may be on any disk whose name begins
  // with its own.
  std::string disk;
  // These two only help to choose holders. They mean nothing but for being the same as another host's.
  std::string machine, address;
};

// Of a folder on this machine.
StoreSite site_of_folder(const std::filesystem::path& folder, std::string address);

// The sites of a cluster's hosts.
class StoreSites {
 public:
  explicit StoreSites(std::vector<StoreSite> sites) : sites_(std::move(sites)) {}

  // The fewest disks that their stores can be on.
  unsigned disks(std::span<const HostId> hosts) const;
  // As a client is told it. A tmpfs has room of its own, but outlasts no power cut, and so adds none.
  unsigned lasting_disks(std::vector<HostId> hosts) const;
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

#include "cluster/store/site.hh"

#include <gtest/gtest.h>

namespace skein {
namespace {

std::vector<HostId> numbered(std::initializer_list<unsigned> numbers) {
  std::vector<HostId> hosts;
  for (const unsigned number : numbers) hosts.push_back(static_cast<HostId>(number));
  return hosts;
}

StoreSites on_disks(std::initializer_list<const char*> disks) {
  std::vector<StoreSite> sites;
  for (const char* const disk : disks) {
    const std::string own = std::to_string(sites.size());
    sites.push_back({disk, own, own});
  }
  return StoreSites(std::move(sites));
}

TEST(StoreSites, CountOnlyDisksThatAreKnownToDiffer) {
  const std::vector<HostId> all = numbered({0, 1, 2});
  EXPECT_EQ(on_disks({"", "", ""}).disks(all), 1);
  EXPECT_EQ(on_disks({"", "m/", "m/sda/"}).disks(all), 1);
  EXPECT_EQ(on_disks({"", "m/sda/", "n/sda/"}).disks(all), 2);
  EXPECT_EQ(on_disks({"m/", "m/sda/", "m/sdaa/"}).disks(all), 2);
  EXPECT_EQ(on_disks({"m/sda/", "m/sdb/", "n/"}).disks(all), 3);
}

TEST(StoreSites, ChooseKnownDisksBeforeOtherMachines) {
  const StoreSites sites = on_disks({"", "", "", "m/sda/", "m/sda/", "m/", "m/sdb/", "n/"});
  EXPECT_EQ(sites.further_holders(numbered({0}), numbered({1, 2, 3, 4, 5, 6, 7})), numbered({3, 6, 7}));
  EXPECT_EQ(sites.further_holders(numbered({0}), numbered({1, 2})), numbered({1, 2}));
}

}  // namespace
}  // namespace skein

#include "model/placement/regions.hh"

#include <algorithm>
#include <numeric>
#include <vector>

namespace skein {
namespace {

constexpr double kGrowth = 4;  // Of regions, from one level to the next.

// Sums by number, of which few are in use at a time.
class SparseSums {
 public:
  explicit SparseSums(size_t numbers) : place_of_(numbers) {}

  void add(uint32_t number, double amount) {
    uint32_t& place = place_of_[number];
    if (place >= sums_.size() || sums_[place].first != number) {
      place = static_cast<uint32_t>(sums_.size());
      sums_.emplace_back(number, 0);
    }
    sums_[place].second += amount;
  }
  void clear() { sums_.clear(); }
  const std::vector<std::pair<uint32_t, double>>& sums() const { return sums_; }

 private:
  std::vector<uint32_t> place_of_;
  std::vector<std::pair<uint32_t, double>> sums_;
};

// Each group joins the region that it trades most with, of those that have room and have its home. Regions
// are numbered by their first groups.
std::vector<uint32_t> gather(std::span<const SatelliteGroup> groups, std::span<const uint32_t> homes,
                             double most_work, Random& random) {
  constexpr int kRounds = 2;
  const auto count = static_cast<uint32_t>(groups.size());
  std::vector<uint32_t> region_of(count);
  std::iota(region_of.begin(), region_of.end(), 0);
  std::vector<uint32_t> order = region_of;
  for (uint32_t left = count; left > 1; --left) std::swap(order[left - 1], order[random.below(left)]);
  std::vector<double> work(count);
  std::ranges::transform(groups, work.begin(), &SatelliteGroup::mean);
  SparseSums trade{count};
  for (int round = 0; round < kRounds; ++round) {
    for (const uint32_t group : order) {
      trade.clear();
      for (const auto& [partner, cost] : groups[group].partners) {
        if (homes.empty() || homes[partner] == homes[group]) trade.add(region_of[partner], cost);
      }
      work[region_of[group]] -= groups[group].mean;
      double most = 0;
      for (const auto& [region, cost] : trade.sums()) {
        if (cost <= most || work[region] + groups[group].mean > most_work) continue;
        most = cost;
        region_of[group] = region;
      }
      work[region_of[group]] += groups[group].mean;
    }
  }
  std::vector<uint32_t> number_of(count, UINT32_MAX);
  uint32_t next = 0;
  for (uint32_t& region : region_of) {
    if (number_of[region] == UINT32_MAX) number_of[region] = next++;
    region = number_of[region];
  }
  return region_of;
}

std::vector<SatelliteGroup> merge(std::span<const SatelliteGroup> groups,
                                  std::span<const uint32_t> region_of) {
  std::vector<SatelliteGroup> regions(std::ranges::max(region_of) + 1,
                                      {std::vector<double>(groups[0].work.size())});
  for (size_t group = 0; group < groups.size(); ++group) {
    SatelliteGroup& region = regions[region_of[group]];
    std::ranges::transform(region.work, groups[group].work, region.work.begin(), std::plus{});
    region.mean += groups[group].mean;
    for (const auto& [partner, cost] : groups[group].partners) {
      if (region_of[partner] != region_of[group]) region.partners.emplace_back(region_of[partner], cost);
    }
  }
  SparseSums trade{regions.size()};
  for (SatelliteGroup& region : regions) {
    trade.clear();
    for (const auto& [partner, cost] : region.partners) trade.add(partner, cost);
    region.partners = trade.sums();
    std::ranges::sort(region.partners);
  }
  return regions;
}

class RegionDealer {
 public:
  explicit RegionDealer(std::span<const double> speeds) : speeds_(speeds) {}

  // Gathers the groups into regions of up to `most_work`, none with two homes.
  Deal deal(std::span<const SatelliteGroup> groups, std::span<const uint32_t> homes, double most_work) {
    constexpr double kFewestForAHost = 6, kHeat = 0.1;
    constexpr size_t kManyForAHost = 100;
    const size_t hosts = speeds_.size();
    if (most_work * kFewestForAHost * static_cast<double>(hosts) > 1) return deal_largest(groups, homes);
    const std::vector<uint32_t> region_of = gather(groups, homes, most_work, random_);
    const std::vector<SatelliteGroup> regions = merge(groups, region_of);
    if (regions.size() < 2 * hosts) return deal_largest(groups, homes);
    std::vector<uint32_t> regions_homes(homes.empty() ? 0 : regions.size());
    for (size_t group = 0; group < homes.size(); ++group) regions_homes[region_of[group]] = homes[group];

    const Deal coarse = deal(regions, regions_homes, kGrowth * most_work);
    std::vector<uint32_t> host_of(groups.size());
    for (size_t group = 0; group < groups.size(); ++group)
      host_of[group] = coarse.host_of()[region_of[group]];
    Deal fine{groups, speeds_, std::move(host_of), homes,
              groups.size() > kManyForAHost * hosts ? Deal::Power::kSixtyFourth : Deal::Power::kEighth};
    fine.refine(random_, rounds_for(groups), kHeat);
    return fine;
  }

 private:
  static unsigned rounds_for(std::span<const SatelliteGroup> groups) {
    constexpr size_t kTries = 200'000, kFewest = 10, kMost = 500;
    return static_cast<unsigned>(std::clamp(kTries / groups.size(), kFewest, kMost));
  }

  Deal deal_largest(std::span<const SatelliteGroup> groups, std::span<const uint32_t> homes) {
    constexpr int kAttempts = 4;
    constexpr double kHeat = 0.3;
    std::vector<uint32_t> host_of(homes.begin(), homes.end());
    for (size_t group = host_of.size(); group < groups.size(); ++group)
      host_of.push_back(static_cast<uint32_t>(group % speeds_.size()));
    Deal best{groups, speeds_, std::move(host_of), homes};
    for (int attempt = 0; attempt < kAttempts; ++attempt) {
      Deal other = best;
      other.refine(random_, rounds_for(groups), kHeat);
      keep_better(best, std::move(other));
    }
    return best;
  }

  std::span<const double> speeds_;
  Random random_{0};
};

}  // namespace

Deal deal_regions(std::span<const SatelliteGroup> groups, std::span<const double> speeds,
                  std::span<const uint32_t> homes) {
  return RegionDealer{speeds}.deal(groups, homes, kGrowth / static_cast<double>(groups.size()));
}

}  // namespace skein

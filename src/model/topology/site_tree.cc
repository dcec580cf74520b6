#include "model/topology/site_tree.hh"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <cmath>

namespace skein {
namespace {

// A patch is split while it has many sites, or a few that are far apart.
constexpr uint32_t kMostInLeaf = 64, kFewestToSplit = 5;
constexpr double kWidestLeafM = 200e3;
constexpr uint32_t kMostInRegion = 16'384;

// Ten bits of a coordinate in [-1, 1], with two zeros between each and the next.
uint32_t spread_bits(double coordinate) {
  auto bits = static_cast<uint32_t>((coordinate + 1) * 511.9);
  bits = (bits | bits << 16) & 0x030000ff;
  bits = (bits | bits << 8) & 0x0300f00f;
  bits = (bits | bits << 4) & 0x030c30c3;
  return (bits | bits << 2) & 0x09249249;
}

Vec3 unit(Vec3 direction) {
  const double square = dot(direction, direction);
  return square > 0 ? direction * (1 / std::sqrt(square)) : Vec3{0, 0, 1};
}

Patch enclose(std::span<const Site> sites) {
  Site sum;
  for (const Site& site : sites) sum = {sum.position + site.position, sum.up + site.up};
  const Site centre{sum.position * (1 / static_cast<double>(sites.size())), unit(sum.up)};
  double radius_squared = 0, tilt_squared = 0;
  for (const Site& site : sites) {
    const Vec3 offset = site.position - centre.position, lean = site.up - centre.up;
    radius_squared = std::max(radius_squared, dot(offset, offset));
    tilt_squared = std::max(tilt_squared, dot(lean, lean));
  }
  return {centre, std::sqrt(radius_squared), std::sqrt(tilt_squared)};
}

// How many of the members lie in the first half of the smallest cell that holds them all.
uint32_t first_half_size(std::span<const Vec3> ups, std::span<const uint32_t> members) {
  const auto key = [&](uint32_t member) { return cell_key(ups[member]); };
  const uint32_t bit = std::bit_floor(key(members.front()) ^ key(members.back()));
  if (bit == 0) return static_cast<uint32_t>(members.size() / 2);
  const auto middle =
      std::ranges::partition_point(members, [&](uint32_t member) { return !(key(member) & bit); });
  return static_cast<uint32_t>(middle - members.begin());
}

// A search starts at a region, so a larger cell needs no patch.
struct Region {
  uint32_t first = 0, end = 0;
  std::vector<Patch> patches{};
  size_t depth = 0;
};

void add_regions(std::span<const Vec3> ups, std::span<const uint32_t> members, uint32_t first, uint32_t end,
                 std::vector<Region>& regions) {
  if (end - first <= kMostInRegion) return regions.push_back({first, end});
  const uint32_t middle = first + first_half_size(ups, members.subspan(first, end - first));
  add_regions(ups, members, first, middle, regions);
  add_regions(ups, members, middle, end, regions);
}

// `sites` are those of the members from `first` on. Returns how many levels it has added.
size_t add_patches(std::span<const Vec3> ups, const Site* sites, std::span<const uint32_t> members,
                   uint32_t first, uint32_t end, std::vector<Patch>& patches) {
  const std::span<const uint32_t> inside = members.subspan(first, end - first);
  const size_t at = patches.size();
  Patch& patch = patches.emplace_back(enclose({sites, inside.size()}));
  patch.first = first;
  patch.end = end;
  const bool wide = inside.size() >= kFewestToSplit && patch.radius_m > kWidestLeafM;
  if (inside.size() <= kMostInLeaf && !wide) return 1;
  const uint32_t middle = first + first_half_size(ups, inside);
  const size_t depth = add_patches(ups, sites, members, first, middle, patches);
  patches[at].second_half = static_cast<uint32_t>(patches.size() - at);
  return 1 + std::max(depth, add_patches(ups, sites + (middle - first), members, middle, end, patches));
}

}  // namespace

uint32_t cell_key(Vec3 direction) {
  const Vec3 point = unit(direction);
  return spread_bits(point.x) << 2 | spread_bits(point.y) << 1 | spread_bits(point.z);
}

void sort_keyed(std::span<uint64_t> keyed, std::span<uint32_t> items) {
  hwy::Sorter{}(keyed.data(), keyed.size(), hwy::SortAscending{});
  std::ranges::transform(keyed, items.begin(), [](uint64_t pair) { return static_cast<uint32_t>(pair); });
}

SiteTree::SiteTree(EarthModel earth, std::span<const Vec3> ups, std::vector<uint32_t> members,
                   ThreadPool& pool)
    : members_(std::move(members)) {
  if (members_.empty()) return;
  sort_by_cell(
      members_, [&](uint32_t member) { return ups[member]; }, pool);
  std::vector<Region> regions;
  add_regions(ups, members_, 0, static_cast<uint32_t>(members_.size()), regions);
  std::vector<std::vector<Site>> spaces(pool.size());
  pool.run(regions.size(), [&](size_t task, unsigned thread) {
    Region& region = regions[task];
    std::vector<Site>& sites = spaces[thread];
    sites.clear();
    for (uint32_t at = region.first; at < region.end; ++at)
      sites.push_back(site_facing(earth, ups[members_[at]]));
    region.depth = add_patches(ups, sites.data(), members_, region.first, region.end, region.patches);
  });
  size_t patches = 0;
  for (const Region& region : regions) patches += region.patches.size();
  reserve_huge(patches_, patches);
  for (const Region& region : regions) {
    regions_.push_back(static_cast<uint32_t>(patches_.size()));
    patches_.insert(patches_.end(), region.patches.begin(), region.patches.end());
    depth_ = std::max(depth_, region.depth);
  }
}

}  // namespace skein

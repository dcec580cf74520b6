#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/huge_array.hh"
#include "base/thread_pool.hh"
#include "model/orbit/earth.hh"

namespace skein {

// A position on a Z-order curve through cells 12 km wide, for a direction from the Earth's centre.
uint32_t cell_key(Vec3 direction);
// Reorders `items` along that curve.
template <typename DirectionOf>
void sort_by_cell(std::span<uint32_t> items, DirectionOf direction_of, ThreadPool& pool);
template <typename DirectionOf>
void sort_by_cell(std::span<uint32_t> items, DirectionOf direction_of) {
  ThreadPool alone{1};
  sort_by_cell(items, direction_of, alone);
}

// Sites that lie in one cell, and how far they are from its centre.
struct Patch {
  Site centre;
  double radius_m = 0;
  double tilt = 0;  // The most that a site's `up` differs from the centre's.
  uint32_t first = 0, end = 0;
  uint32_t second_half = 0;  // How many patches further on it is; the first half is the next. 0 for a leaf.
};

// An index of fixed ground sites: nested cells, each half of the one before. A search carries a list of
// candidates down it and shortens the list at each level, so neighbours share nearly all the work.
class SiteTree {
 public:
  SiteTree() = default;
  // `members` are positions in `ups`, which has each site's normal.
  SiteTree(EarthModel earth, std::span<const Vec3> ups, std::vector<uint32_t> members, ThreadPool& pool);

  std::span<const uint32_t> members(const Patch& patch) const {
    return std::span{members_}.subspan(patch.first, patch.end - patch.first);
  }
  const Patch& patch(uint32_t number) const { return patches_[number]; }
  // Patches that between them hold each member once. Each is worth a thread's while.
  const std::vector<uint32_t>& regions() const { return regions_; }

  // Calls visit(patch, candidates) for each leaf of a region. On the way down, narrow(patch, from, to) copies
  // the candidates that may matter to `patch` and returns their number; with none, the patch is skipped.
  template <typename Narrow, typename Visit>
  void search(uint32_t region, std::span<const uint32_t> candidates, Narrow&& narrow, Visit&& visit) const {
    thread_local std::vector<std::vector<uint32_t>> lists;
    if (lists.size() < depth_) lists.resize(depth_);
    descend(region, candidates, lists.data(), narrow, visit);
  }

 private:
  template <typename Narrow, typename Visit>
  void descend(uint32_t at, std::span<const uint32_t> from, std::vector<uint32_t>* list, Narrow& narrow,
               Visit& visit) const {
    const Patch& patch = patches_[at];
    if (list->size() < from.size()) list->resize(from.size());
    const std::span<const uint32_t> kept{list->data(), narrow(patch, from, list->data())};
    if (kept.empty()) return;
    if (patch.second_half == 0) return visit(patch, kept);
    descend(at + 1, kept, list + 1, narrow, visit);
    descend(at + patch.second_half, kept, list + 1, narrow, visit);
  }

  std::vector<uint32_t> members_;
  std::vector<Patch> patches_;
  std::vector<uint32_t> regions_;
  size_t depth_ = 0;
};

// Sorts numbers that hold a key above an item, and writes the items back.
void sort_keyed(std::span<uint64_t> keyed, std::span<uint32_t> items);

template <typename DirectionOf>
void sort_by_cell(std::span<uint32_t> items, DirectionOf direction_of, ThreadPool& pool) {
  std::vector<uint64_t> keyed;
  reserve_huge(keyed, items.size());
  keyed.resize(items.size());
  pool.run_ranges(items.size(), [&](size_t first, size_t end) {
    for (size_t at = first; at < end; ++at)
      keyed[at] = uint64_t{cell_key(direction_of(items[at]))} << 32 | items[at];
  });
  sort_keyed(keyed, items);
}

}  // namespace skein

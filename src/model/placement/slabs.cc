#include "model/placement/slabs.hh"

#include <algorithm>
#include <numeric>

namespace skein {

std::vector<uint8_t> cut_slabs(std::span<const double> weights, unsigned slabs) {
  const auto count = static_cast<double>(weights.size());
  const double total = std::accumulate(weights.begin(), weights.end(), 0.0);
  // Every item weighs a little, because even an idle one is looked at in each slot.
  const double least = total > 0 ? 0.02 * total / count : 1;
  const double slab_weight = (total + least * count) / slabs;
  std::vector<uint8_t> slab_of;
  slab_of.reserve(weights.size());
  double before = 0;
  for (const double weight : weights) {
    const double middle = before + (weight + least) / 2;
    slab_of.push_back(static_cast<uint8_t>(std::min(static_cast<unsigned>(middle / slab_weight), slabs - 1)));
    before += weight + least;
  }
  return slab_of;
}

}  // namespace skein

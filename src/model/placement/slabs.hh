#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace skein {

// Cuts a row of items into slabs, contiguous ranges of nearly equal weight, and returns each item's slab.
// Without any weight the slabs have equal lengths.
std::vector<uint8_t> cut_slabs(std::span<const double> weights, unsigned slabs);

}  // namespace skein

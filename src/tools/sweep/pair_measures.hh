#pragma once

#include <filesystem>

#include "tools/sweep/measure.hh"

namespace skein {

// The throughput, data, delay percentiles and loss from each endpoint to each other, from a result's tables.
// Also the throughput and loss of them all.
Measurements measure_pairs(const std::filesystem::path& result);

}  // namespace skein

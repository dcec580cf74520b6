#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "tools/sweep/measure.hh"

namespace skein {

// The throughput, data, delay percentiles and loss from each endpoint to each other, from a result's tables.
// Also the throughput and loss of them all. If flows.csv `lacks_expired` packets, the loss needs packets.csv.
Measurements measure_pairs(const std::filesystem::path& result, bool lacks_expired = false);

// Whether the measure is of a pair that has an end among these.
bool has_end_among(const Measure& measure, const std::set<std::string>& endpoints);

}  // namespace skein

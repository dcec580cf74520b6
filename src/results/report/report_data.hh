#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

namespace skein {

// Throws InputError unless `folder` holds a result that this release can read.
nlohmann::json read_summary(const std::filesystem::path& folder);

// The packets whose TTL ran out, if the result is of a release that left them out of flows.csv. Otherwise 0.
uint64_t expired_left_out(const nlohmann::json& summary);

// What the report draws, as ReportData in web/types.d.ts describes it. Its size is bounded however long the
// run.
nlohmann::json report_data(const std::filesystem::path& folder);

}  // namespace skein

#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>

namespace skein {

// Throws InputError unless `folder` holds a result that this release can read.
nlohmann::json read_summary(const std::filesystem::path& folder);

// The version that made a result. An earlier build of this version may have had another model, so it is told
// apart by its part format.
std::string release_of(const nlohmann::json& summary);

// The packets whose TTL ran out, if the result is of a release that left them out of flows.csv. Otherwise 0.
uint64_t expired_left_out(const nlohmann::json& summary);

// What the report draws, as ReportData in web/types.d.ts describes it. Its size is bounded however long the
// run.
nlohmann::json report_data(const std::filesystem::path& folder);

}  // namespace skein

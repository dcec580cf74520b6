#pragma once

#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <string>

namespace skein {

// From buckets.csv, if the result has it: gives each chosen pair its `buckets`, which web/types.d.ts
// describes. `chosen` has each pair's position in `pairs`.
void add_path_buckets(const std::filesystem::path& folder,
                      const std::map<std::pair<std::string, std::string>, size_t>& chosen,
                      int64_t interval_ns, nlohmann::json& pairs);

}  // namespace skein

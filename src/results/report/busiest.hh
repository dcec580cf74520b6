#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

namespace skein {

// A result's busiest satellites and its busiest gateways, as a list of NodeRow in web/types.d.ts.
nlohmann::json busiest_nodes(const std::filesystem::path& folder, size_t satellites);

// The links between routers that delivered most real bytes, as a list of LinkRow. The engine counts nothing
// by link, which would cost a store at every hop. So each interval of a flow is put down to its last sampled
// path.
nlohmann::json busiest_links(const std::filesystem::path& folder);

}  // namespace skein

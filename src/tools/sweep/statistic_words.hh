#pragma once

#include <string_view>

namespace skein {

// Whether a row with this label sums up others.
// As "max", "[SUM]", "All" and "Total bytes" are. "min-rtt" and "/api/count" are not.
bool is_statistic(std::string_view label);

}  // namespace skein

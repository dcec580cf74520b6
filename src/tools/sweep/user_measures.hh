#pragma once

#include <nlohmann/json_fwd.hpp>

#include "tools/sweep/measure.hh"

namespace skein {

// Of each traffic entry in a summary's `users`.
Measurements measure_users(const nlohmann::json& summary);

}  // namespace skein

#pragma once

#include <nlohmann/json.hpp>

#include "base/cores.hh"
#include "cluster/capacity/amounts.hh"

namespace skein {

// What the kernel and the administrator allow a run on `cores`, or on any if that is empty. Measures nothing.
// README.md gives the format.
nlohmann::ordered_json machine_settings(const Cores& cores);

// The same for a person, with a remedy for each setting that would harm a run.
std::string machine_settings_text(const nlohmann::ordered_json& settings);

}  // namespace skein

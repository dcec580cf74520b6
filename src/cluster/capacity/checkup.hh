#pragma once

#include <nlohmann/json.hpp>

#include "base/cores.hh"
#include "base/time.hh"
#include "cluster/capacity/hardware.hh"

namespace skein {

// Examines this machine for `skein doctor`: its privileges, its timers and its speed. With no `cores` it
// measures unpinned threads. It takes about three times `duration`, and a few seconds more.
// README.md gives the format.
nlohmann::ordered_json check_machine(const Hardware& hardware, const Cores& cores, Nanos duration);

// For a person: `report` is the whole of `skein doctor --json`.
std::string checkup_text(const nlohmann::ordered_json& report);

}  // namespace skein

#pragma once

#include <span>
#include <string>

#include "model/scenario/scenario.hh"

// A resolved scenario has the times that hold, but a run judges a change beside the times that were written.
// So its hosts are also told how far each event was moved.
namespace skein {

// A line for each event that was moved: its position, and the two roundings in nanoseconds.
std::string rounding_text(std::span<const Event> events);
// Lines that do not fit the scenario's events are ignored.
void restore_rounding(const std::string& text, Scenario& scenario);

}  // namespace skein

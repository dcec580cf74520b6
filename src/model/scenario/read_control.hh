#pragma once

#include "model/scenario/reading.hh"

namespace skein {

// A part of read_routing(). `routing` is null if the scenario has no such table.
void read_control(Reading& reading, Section* routing);

}  // namespace skein

#pragma once

#include "model/scenario/reading.hh"

namespace skein {

// If the section has `obstructions`, they replace those of `settings`.
void read_obstructions(Reading& reading, Section& section, TerminalSettings& settings);

}  // namespace skein

#pragma once

#include "model/scenario/reading.hh"

namespace skein {

// `keys`, and those that read_stack_settings takes.
Words with_stack_keys(Words keys);

// Gives each endpoint its StackSettings, from its entry in `sections` or else from [endpoint]. Every endpoint
// must have been named by now.
void read_stack_settings(Reading& reading, const std::vector<Section*>& sections);

uint32_t read_mtu(Section& section);

}  // namespace skein

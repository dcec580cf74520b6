#pragma once

#include "model/scenario/reading.hh"

namespace skein {

// The keys of [background] that concern a lead.
void read_lead(Section& section, Background& background);
void read_talking_pairs(Reading& reading, Section& section);
// Refuses what a lead would get wrong. Call it once all else is read.
void check_lead(Reading& reading);

}  // namespace skein

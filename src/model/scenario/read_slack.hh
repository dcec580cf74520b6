#pragma once

#include "model/scenario/reading.hh"

namespace skein {

// The keys `slack` and `cuts` of [background].
void read_slack(Reading& reading, Section& section);
// Once all else is read. Refuses what slack would get wrong.
void check_slack(Reading& reading);

}  // namespace skein

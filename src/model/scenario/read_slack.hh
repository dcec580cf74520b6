#pragma once

#include "model/scenario/reading.hh"

namespace skein {

// The keys `slack` and `cuts` of [background].
void read_slack(Reading& reading, Section& section);
// Once all else is read. Refuses what slack would get wrong.
void check_slack(Reading& reading);

// For a run in real time, or with a table of packets. Throws InputError.
void check_slack_with_real_packets(const Background& background);

}  // namespace skein

#pragma once

namespace skein {

struct Reading;

// After the traffic, and before the events.
void read_background(Reading& reading);

}  // namespace skein

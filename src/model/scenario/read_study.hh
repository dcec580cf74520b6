#pragma once

#include "model/scenario/reading.hh"

namespace skein {

// `tolerance` and `checks`.
void read_study(Reading& reading);

}  // namespace skein

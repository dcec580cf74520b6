#pragma once

#include "model/scenario/reading.hh"

namespace skein {

// Refuses a key of [terminal], [handover] or [endpoint] that --set, an arm or --vary gave, if the file undoes
// it for all that could inherit it. `whole` is the scenario that has been read.
void require_heirs_of_defaults(Reading& reading, const toml::table& whole);

}  // namespace skein

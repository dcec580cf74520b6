#pragma once

#include "model/scenario/ping_log.hh"

namespace skein {

// What `ping -D` printed, in any language, with Unix times of arrival. Nothing if the file is something else.
// Throws InputError.
std::optional<std::vector<PingRun>> read_ping_output(const InputFile& file);

}  // namespace skein

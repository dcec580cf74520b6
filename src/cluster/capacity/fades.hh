#pragma once

#include "cluster/capacity/survey.hh"

namespace skein {

// Models the traffic under up to `most` events. Each costs a slot with its routes.
std::vector<Fade> survey_fades(const Network& network, const FlowModel& model, const Placement& placement,
                               size_t most, unsigned threads);

}  // namespace skein

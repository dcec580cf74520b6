#pragma once

#include <span>
#include <vector>

#include "model/placement/plane_survey.hh"

namespace skein {

// Deals single satellites out to hosts so that the fewest of the survey's packets cross, by METIS. It cuts no
// link that is shorter than `least`. Such a cut holds only for the slots that were surveyed.
std::vector<HostId> cut_by_traffic(const PlaneSurvey& survey, std::span<const double> speeds, Nanos least);

}  // namespace skein

#pragma once

#include <span>
#include <vector>

#include "cluster/placement/plane_survey.hh"

namespace skein {

// Each plane's host. It makes the busiest host's work, over that host's speed, as small as it can in the
// surveyed slots, with crossings counted. It cuts few shells, each between few hosts. Every host gets a plane
// if there are enough.
//
// Short links stay whole where they can: see group_planes(), also for `easy_share`.
std::vector<HostId> cut_planes(const PlaneSurvey& survey, std::span<const double> speeds, double easy_share);

}  // namespace skein

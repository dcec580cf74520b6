#pragma once

#include <span>
#include <vector>

#include "model/placement/plane_survey.hh"

namespace skein {

// For each plane, its group: the planes that must share a host, because of the short links between them.
// Groups are numbered in the order of their first planes.
//
// Hosts wait for each other by the shortest link that is cut, so that is made as long as it can be. The
// limits are that every host gets a group, and that none outweighs both the fastest host's share of the work
// and `easy_share`: what that host could carry with time to spare.
std::vector<uint32_t> group_planes(std::span<const PlaneSurvey::Neighbours> neighbours,
                                   std::span<const double> plane_weights, std::span<const double> speeds,
                                   double easy_share);

}  // namespace skein

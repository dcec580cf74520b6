#pragma once

#include <span>
#include <vector>

#include "base/thread_pool.hh"
#include "model/scenario/scenario.hh"

namespace skein {

// Gives each of a group's terminals its Site::up, with neighbours on the ground next to each other. The
// places follow from the seed and the group's name, so they stay when other groups change. Returns their
// weights, or none if all are 1.
std::vector<double> place_group(const Scenario& scenario, const TerminalGroup& group, std::span<Vec3> ups);

}  // namespace skein

#pragma once

#include <vector>

#include "base/thread_pool.hh"
#include "model/scenario/scenario.hh"

namespace skein {

// Appends a group's terminals, with neighbours on the ground next to each other. The places follow from the
// seed and the group's name, so they stay when other groups change.
void place_group(const Scenario& scenario, const TerminalGroup& group, std::vector<Site>& sites,
                 std::vector<double>& weights, ThreadPool& pool);

}  // namespace skein

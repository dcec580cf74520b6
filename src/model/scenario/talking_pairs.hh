#pragma once

#include <utility>
#include <vector>

#include "model/scenario/scenario.hh"

// Which endpoints talk to each other, as positions in Scenario::endpoints. Each pair counts both ways.
namespace skein {

struct Reading;
class Section;

using TalkingPairs = std::vector<std::pair<uint32_t, uint32_t>>;

// Reads background.pairs.
void read_talking_pairs(Reading& reading, Section& section);
// For a sample with no list: those that applications name, or failing them every pair of a few endpoints.
TalkingPairs likely_pairs(const Scenario& scenario);

}  // namespace skein

#pragma once

#include <functional>
#include <map>

#include "model/scenario/scenario.hh"

namespace skein {

// The spans that tables of links and routes give: of a row, or of the gap between two rows of one link. Each
// is keyed by its two ends, and has a place and a noun for messages, such as "links.csv:3: this row".
using RowSpans = std::map<std::pair<RunTime, RunTime>, std::string>;

// Only those for which `is_wanted` holds.
RowSpans spans_of_rows(const Scenario& scenario,
                       const std::function<bool(RunTime from, RunTime until)>& is_wanted);

}  // namespace skein

#pragma once

#include <vector>

#include "model/traffic/demand_tally.hh"

namespace skein {

// A demand of a matrix, or a whole entry of open-loop traffic, and what one host has counted of it.
struct DemandRow {
  uint32_t entry = 0;         // Its position in the scenario's `traffic`.
  uint32_t from = 0, to = 0;  // In RunHeader::demand_ends.
  double rate_bps = 0;
  RunTime start{}, stop{};
  DemandTally tally;
};

// Some rows of demands.csv. Every host cuts them alike, and writes them all as its run ends.
struct DemandRows {
  uint32_t first = 0;
  std::vector<DemandRow> rows;
};

}  // namespace skein

#pragma once

#include <functional>

#include "model/topology/network.hh"

namespace skein {

struct MatrixFlow {
  NodeId from{}, to{};
  double rate_bps = 0;
  uint32_t row = 0;  // Of its matrix.
};

// Visits the flows of a traffic entry that has a matrix, row by row. Each terminal of a demand's larger end
// has one, with a share of the rate that goes by its weight. It draws its peer at the other end.
void draw_matrix_flows(const Network& network, uint32_t entry,
                       const std::function<void(const MatrixFlow&)>& visit);

}  // namespace skein

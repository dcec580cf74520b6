#pragma once

#include <vector>

#include "base/ids.hh"

namespace skein {

// What a controller wants of links and terminals from some epoch on. Each row stands until a later one names
// the same pair or terminal.
struct SkyOrders {
  struct Link {
    NodeId a{}, b{};  // Two different satellites, in either order.
    bool is_on = true;
  };
  struct Terminal {
    uint32_t terminal = 0;       // As Network numbers them. Not a server.
    NodeId satellite = kNoNode;  // kNoNode leaves it to the policy again.
  };

  bool empty() const { return links.empty() && terminals.empty(); }

  std::vector<Link> links;
  std::vector<Terminal> terminals;
};

}  // namespace skein

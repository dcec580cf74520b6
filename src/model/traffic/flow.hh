#pragma once

#include <cstdint>

#include "base/ids.hh"

namespace skein {

// One sender's stream of synthetic packets to one receiver.
struct Flow {
  NodeId from{}, to{};
  uint16_t entry = 0;  // In Scenario::traffic.
  bool is_of_acks = false;
  float packets_per_s = 0;  // The long-run mean. For a connection's, a forecast.
};

}  // namespace skein

#pragma once

#include <cstdint>

#include "base/ids.hh"

namespace skein {

// One sender's stream of synthetic packets to one receiver.
struct Flow {
  static constexpr uint8_t kNoPop = UINT8_MAX;

  NodeId from{}, to{};
  uint16_t entry = 0;  // In Scenario::traffic.
  bool is_of_acks = false;
  uint8_t pop = kNoPop;     // In a forecast: its gateway stands for whichever of this PoP's is best.
  float packets_per_s = 0;  // The long-run mean of those that are born. For a connection's, a forecast.
};

}  // namespace skein

#pragma once

#include <vector>

#include "base/random.hh"
#include "model/topology/network.hh"

namespace skein {

// In ascending order.
std::vector<uint32_t> terminals_of(const Network& network, std::vector<uint32_t> groups);

// Who has how much of an open-loop traffic entry, and with whom.
class TrafficDraws {
 public:
  TrafficDraws(const Network& network, uint32_t entry)
      : TrafficDraws(network, entry, network.scenario().traffic[entry]) {}

  // Call it for each of `owners` in turn. kNoNode if there is nobody.
  NodeId other_end(uint32_t owner);

  const bool from_satellites, from_gateways;
  // The satellites or terminals that send, or else the terminals to which gateways do.
  const std::vector<uint32_t> owners;
  const std::vector<double> shares;
  const double all_shares;

 private:
  TrafficDraws(const Network& network, uint32_t entry, const Traffic& traffic);

  const Network& network_;
  std::vector<uint32_t> peers_;
  Random random_;
};

}  // namespace skein

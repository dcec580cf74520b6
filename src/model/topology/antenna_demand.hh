#pragma once

#include "model/topology/network.hh"
#include "model/topology/slot.hh"

namespace skein {

// A satellite that one of a gateway's antennas could have.
struct AntennaChoice {
  double rank = 0;  // The highest is the best. By elevation it is 1 at most.
  uint32_t satellite = 0;
  bool leads_shell = false;
};

// Of the satellites that events name.
std::vector<std::pair<NodeId, double>> unusual_rates_in(const Network& network, const Calendar& calendar,
                                                        uint64_t epoch);

// Under the policy `capacity`, ranks satellites by what they can do for a gateway's terminals. For one slot,
// in which gateways choose in turn.
class AntennaDemand {
 public:
  // The slot starts with `epoch`. `before` is null for the first slot.
  AntennaDemand(const Network& network, const Sky& sky, uint64_t epoch, const Slot* before);

  // Raises those that its terminals can use above the rest.
  void rank(uint32_t gateway, std::span<AntennaChoice> choices) const;
  // Later gateways then prefer other satellites, as far as this one's load may fill these.
  void take(uint32_t gateway, std::span<const AntennaChoice> chosen);

 private:
  const Network& network_;
  const Sky& sky_;
  const Slot* before_;
  std::vector<double> taken_;  // A share of each satellite.
  std::vector<double> rates_bps_;
};

}  // namespace skein

#pragma once

#include <optional>

#include "cluster/capacity/cost_model.hh"

namespace skein {

// Nothing says what applications will send. This is the commonest heavy case: each endpoint that is a
// terminal has a TCP download, at its link's mean rate.
struct RealLoad {
  unsigned downloads = 0;
  double packets_per_s = 0;  // With acknowledgements.
  double forwarding_cores = 0, application_cores = 0;
  // Of their mean rate, that the hosts with endpoints can carry beside the synthetic traffic.
  unsigned most_downloads = 0;
};

// Nothing offline, or if no endpoint is a terminal. The spans have an entry for each host.
std::optional<RealLoad> estimate_real_load(const Scenario& scenario, const Placement& placement,
                                           std::span<const HostRoom> rooms, std::span<const HostNeeds> needs);

}  // namespace skein

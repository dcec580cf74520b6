#pragma once

#include <algorithm>

#include "model/scenario/scenario.hh"

namespace skein {

// Of the endpoints that are terminals, each in its faster direction. A server's link has no rate.
struct TerminalRates {
  double fastest_bps = 0, total_bps = 0;
};

inline TerminalRates terminal_rates(const Scenario& scenario) {
  TerminalRates rates;
  for (const Endpoint& endpoint : scenario.endpoints) {
    if (endpoint.is_server()) continue;
    rates.fastest_bps = std::max(rates.fastest_bps, endpoint.settings.top_rate_bps());
    rates.total_bps += endpoint.settings.top_rate_bps();
  }
  return rates;
}

}  // namespace skein

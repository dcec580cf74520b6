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
    double bps = endpoint.settings.top_rate_bps();
    for (const LinkTrace* const trace : {&endpoint.up_trace, &endpoint.down_trace}) {
      if (trace->replaces_rate() && trace->tail && trace->tail->start < RunTime{scenario.duration})
        bps = std::max(bps, trace->tail->value);
    }
    rates.fastest_bps = std::max(rates.fastest_bps, bps);
    rates.total_bps += bps;
  }
  return rates;
}

}  // namespace skein

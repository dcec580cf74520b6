#pragma once

#include <span>

#include "model/topology/network.hh"

namespace skein {

// How far past a packet's own epoch a LinkOutlook may read: the longest wait at a satellite, plus that at a
// link whose rate or end depends on satellites' positions. It only sets how much is built in advance.
Nanos longest_outlook(const Network& network);

// That any one endpoint's trace gives. It reads every row.
Nanos longest_traced_delay(const Scenario& scenario);

// No packet takes longer over one hop, with all its waiting. `changes` are events that a run has added to the
// scenario's.
Nanos longest_hop(const Network& network, std::span<const Event> changes = {});

}  // namespace skein

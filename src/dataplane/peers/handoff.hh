#pragma once

#include <vector>

#include "dataplane/frame/crossings.hh"
#include "model/traffic/access_links.hh"

// When a synthetic terminal's new satellite is on another host, what is left of its downlink's queue follows
// it there. That is known only once the old slot has run, so it is due handoff_time() into the new one. Until
// then the new satellite's packets wait to be booked, which costs them nothing: none could have landed yet.
namespace skein {

// The least delay from a satellite to the ground, in whole windows, and less than an epoch.
Nanos handoff_time(const Network& network);

// What a downlink leaves to the link that starts with `epoch`. It travels a value at a time, each as a
// Crossing that no packet can be: one that reaches a satellite with no hop made. Its flow is any that ends at
// the terminal. The values may arrive in any order.
struct Handoff {
  uint64_t epoch = 0;
  AccessLinks::Remains remains;

  static bool is(const Network& network, const Crossing& crossing) {
    return crossing.hops == 0 && crossing.entry_point < network.satellites();
  }
  // Has only that one value.
  static Handoff from(const Network& network, uint64_t epoch, const Crossing& crossing);
  std::vector<Crossing> to_crossings(const Network& network, RunTime due, uint32_t flow,
                                     NodeId satellite) const;
};

}  // namespace skein

#pragma once

#include "model/topology/network.hh"

namespace skein {

struct Epoch;

// An endpoint's link in one epoch, as its applications are told of it.
struct LinkView {
  NodeId satellite = kNoNode;
  bool is_up = false;  // Outages aside. A server's link is up without a satellite.
  double elevation_deg = 0, azimuth_deg = 0;
  Nanos delay{0};  // One way, with access_delay, as in links.csv.
  double up_bps = 0, down_bps = 0;
  RunTime outage_end{};
  bool has_rates = false;
};

LinkView view_link(const Network& network, const Epoch& epoch, EndpointId endpoint);

// An endpoint changes, loses or regains its satellite, or has an outage on the one it keeps.
struct LinkChange {
  EndpointId endpoint{};
  RunTime at{};
  NodeId from = kNoNode;
  LinkView next;
  Nanos outage{0};
  bool false_alarm = false;
};

}  // namespace skein

#pragma once

#include <vector>

#include "dataplane/io/packet_ring.hh"
#include "model/placement/placement.hh"

namespace skein {

// Each of a host's endpoints has a station in its sandbox. Stations count from 0, in the endpoints' order.
class StationMap {
 public:
  StationMap(const Network& network, const Placement& placement, HostId host) : network_(network) {
    for (uint32_t endpoint = 0; endpoint < placement.host_of_endpoint.size(); ++endpoint) {
      by_endpoint_.push_back(size());
      if (placement.host_of_endpoint[endpoint] == host) endpoints_.push_back(EndpointId{endpoint});
    }
  }

  uint32_t size() const { return static_cast<uint32_t>(endpoints_.size()); }
  EndpointId endpoint_at(uint32_t station) const { return endpoints_[station]; }
  // Only this host's endpoints have one.
  uint32_t station_of(NodeId endpoint) const { return by_endpoint_[network_.terminal_of(endpoint)]; }
  const std::vector<uint32_t>& by_endpoint() const { return by_endpoint_; }

  std::vector<EndpointId> endpoints_of(StationShare share) const {
    std::vector<EndpointId> endpoints;
    for (size_t place = 0; place < share.size_among(size()); ++place)
      endpoints.push_back(endpoint_at(share.station_at(place)));
    return endpoints;
  }

 private:
  const Network& network_;
  std::vector<EndpointId> endpoints_;
  std::vector<uint32_t> by_endpoint_;
};

}  // namespace skein

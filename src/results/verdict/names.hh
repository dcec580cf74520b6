#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "record/run_records.hh"

namespace skein {

std::string_view name_of(Fate fate);
std::string_view name_of(Detail detail);
std::string_view name_of(DropRule rule);
std::string_view name_of(Sync sync);
std::string_view name_of(Notice::Kind kind);
std::string_view name_of(Stop::Reason reason);

// Each is empty for something that the header does not list.
std::string_view node_name(const RunHeader& header, NodeId node);
std::string_view host_name(const RunHeader& header, HostId host);

inline NodeId endpoint_node(const RunHeader& header, EndpointId endpoint) {
  return NodeId{header.satellites + header.gateways + index_of(endpoint)};
}
inline bool is_endpoint(const RunHeader& header, NodeId node) {
  return index_of(node) - header.satellites - header.gateways < header.endpoints;
}
// Requires is_endpoint.
inline uint32_t endpoint_index(const RunHeader& header, NodeId node) {
  return index_of(node) - header.satellites - header.gateways;
}

// The kind of bucket that dropped a packet, such as "downlink", or nothing.
std::string_view bucket_of(const RunHeader& header, const Ending& packet);

// A run's names as CSV cells.
class Cells {
 public:
  explicit Cells(RunHeader header);

  std::string_view operator()(NodeId node) const { return node_name(escaped_, node); }
  std::string_view operator()(HostId host) const { return host_name(escaped_, host); }
  std::string_view operator()(EndpointId endpoint) const {
    return (*this)(endpoint_node(escaped_, endpoint));
  }

 private:
  RunHeader escaped_;
};

}  // namespace skein

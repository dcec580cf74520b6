#pragma once

#include <string>
#include <vector>

#include "dataplane/packet/ip_packet.hh"
#include "dataplane/packet/real_packet.hh"
#include "model/topology/network.hh"

// What a packet's bytes mean to the model. Everything that can decide its fate goes into its Entry, so that a
// replay needs no payloads.
//
// A path's MTU is the lesser `mtu` of its two endpoints. The constellation acts as one tunnel, so that MTU is
// enforced where a packet enters.
namespace skein {

// `size` is the packet's as it was sent. Past kMtu, `bytes` is only its start.
Entry describe_entry(const Network& network, NodeId from, std::string_view bytes, size_t size, RunTime sent);
// The same, as far as it follows from the packet alone.
Entry describe_entry(const IpSummary& ip, NodeId from, NodeId to, size_t size, RunTime sent);

// What Entry::too_big must be, given the other fields.
bool is_too_big(const Network& network, const Entry& entry);

// Why the packet gets no further than its sender, or kNone.
Detail refusal_at_entry(const Entry& entry);

// What enters in place of an IPv4 packet that is over its path's MTU and may be cut. Empty for any other.
std::vector<std::string> fragments_for_path(const Network& network, NodeId from, std::string_view bytes,
                                            size_t size);

// The ICMP error from packet.node, where the packet has reached its hop limit. Empty if it gets none.
std::string answer_to(const Network& network, const RealPacket& packet);

}  // namespace skein

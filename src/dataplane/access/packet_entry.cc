#include "dataplane/access/packet_entry.hh"

#include <netinet/ip.h>

#include "dataplane/access/addresses.hh"
#include "model/topology/fleets.hh"

namespace skein {
namespace {

constexpr size_t kLeastMtu = 1280;

size_t path_mtu(const Network& network, NodeId from, NodeId to) {
  const auto mtu_of = [&](NodeId node) -> size_t {
    if (node == kNoNode || network.is_router(node)) return kMtu;
    if (is_fleet(node)) node = network.terminal_node(fleet_at(network, node).first);
    return network.scenario().endpoints[network.terminal_of(node)].stack.mtu;
  };
  return std::min(mtu_of(from), mtu_of(to));
}

// A NAT sends on what it cannot translate, such as a stray FIN, with its private source.
NodeId receiver_of(const Network& network, const IpSummary& ip) {
  return is_behind_nat(network, ip.source) ? kNoNode : endpoint_at(network, ip.destination);
}

}  // namespace

Entry describe_entry(const IpSummary& ip, NodeId from, NodeId to, size_t size, RunTime sent) {
  return {.from = from,
          .to = to,
          .protocol = ip.protocol,
          .src_port = ip.src_port,
          .dst_port = ip.dst_port,
          .bytes = static_cast<uint16_t>(std::min<size_t>(size, UINT16_MAX)),
          .sent = sent,
          .ttl = ip.ttl,
          .fragment = ip.is_fragment,
          .ecn = IPTOS_ECN(ip.traffic_class) != IPTOS_ECN_NOT_ECT,
          .traffic_class = TrafficClass{ip.traffic_class}};
}

Entry describe_entry(const Network& network, NodeId from, std::string_view bytes, size_t size, RunTime sent) {
  const IpSummary ip = summarise(bytes).value_or(IpSummary{});
  Entry entry = describe_entry(ip, from, receiver_of(network, ip), size, sent);
  entry.too_big = is_too_big(network, entry);
  return entry;
}

// A router looks at the TTL first, and tracepath relies on that. A path over the ground has no router.
bool is_too_big(const Network& network, const Entry& entry) {
  return entry.bytes > path_mtu(network, entry.from, entry.to) &&
         (entry.ttl > 1 || network.meet_on_ground(entry.from, entry.to));
}

Detail refusal_at_entry(const Entry& entry) {
  if (entry.to == kNoNode || is_fleet(entry.to)) return Detail::kNoRoute;
  return entry.bytes > kMtu ? Detail::kTooBig : Detail::kNone;
}

std::vector<std::string> fragments_for_path(const Network& network, NodeId from, std::string_view bytes,
                                            size_t size) {
  if (size <= kLeastMtu || size > kMtu) return {};
  const IpSummary ip = summarise(bytes).value_or(IpSummary{});
  const size_t mtu = path_mtu(network, from, receiver_of(network, ip));
  return ip.may_be_cut && size > mtu ? cut_into_fragments(bytes, mtu) : std::vector<std::string>{};
}

std::string answer_to(const Network& network, const RealPacket& packet) {
  const std::optional<IpSummary> ip = summarise(packet.bytes());
  if (!ip || !ip->may_be_answered) return {};
  const Entry& entry = packet.entry;
  // A kernel takes no packet that comes from its own address.
  const IpAddress router =
      address_of(network, packet.node == entry.from ? entry.to : packet.node, ip->source.version);
  if (entry.too_big)
    return too_big(packet.bytes(), router, kStationTtl, path_mtu(network, entry.from, entry.to));
  // Hops leave a packet's bytes alone, so it still has the TTL that it was sent with.
  std::string as_it_came{packet.bytes()};
  set_ttl(as_it_came, std::min<uint8_t>(ip->ttl, 1));
  return time_exceeded(as_it_came, router, kStationTtl);
}

}  // namespace skein

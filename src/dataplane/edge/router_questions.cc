#include "dataplane/edge/router_questions.hh"

#include <arpa/inet.h>
#include <linux/fib_rules.h>
#include <linux/inet_diag.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_conntrack.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <netinet/icmp6.h>
#include <netinet/ip.h>
#include <netinet/ip_icmp.h>

#include <algorithm>
#include <atomic>

#include "apps/sandbox/lan.hh"
#include "apps/sandbox/raw_netlink.hh"
#include "apps/sandbox/source_routes.hh"

namespace skein {
namespace {

uint8_t family_of(const IpAddress& address) { return address.version == IpVersion::k4 ? AF_INET : AF_INET6; }
uint8_t family_of(const IpSummary& ip) { return family_of(ip.source); }

std::string address_attribute(uint16_t type, const IpAddress& address) {
  const size_t size = family_of(address) == AF_INET ? sizeof(in_addr) : sizeof(in6_addr);
  return raw_netlink::attribute(type, bytes_of(address.bytes).substr(0, size));
}

uint16_t source_attribute(const IpSummary& ip) {
  return family_of(ip) == AF_INET ? CTA_IP_V4_SRC : CTA_IP_V6_SRC;
}

constexpr size_t kIcmpHeaderBytes = 8;

bool is_icmp(const IpSummary& ip) { return ip.protocol == IPPROTO_ICMP || ip.protocol == IPPROTO_ICMPV6; }

// An echo has its type, code and id where others have their ports.
std::string tracked_ports(const IpSummary& ip, std::string_view payload) {
  using raw_netlink::attribute;
  using raw_netlink::number;
  if (!is_icmp(ip))
    return number(CTA_PROTO_SRC_PORT, htons(ip.src_port)) + number(CTA_PROTO_DST_PORT, htons(ip.dst_port));
  const bool is_ipv4 = family_of(ip) == AF_INET;
  if (payload.size() < kIcmpHeaderBytes) return {};
  return attribute(is_ipv4 ? CTA_PROTO_ICMP_TYPE : CTA_PROTO_ICMPV6_TYPE, payload.substr(0, 1)) +
         attribute(is_ipv4 ? CTA_PROTO_ICMP_CODE : CTA_PROTO_ICMPV6_CODE, payload.substr(1, 1)) +
         attribute(is_ipv4 ? CTA_PROTO_ICMP_ID : CTA_PROTO_ICMPV6_ID, payload.substr(4, 2));
}

std::string tracked_tuple(const IpSummary& ip, std::string_view payload) {
  const bool is_ipv4 = family_of(ip) == AF_INET;
  return raw_netlink::nest(CTA_TUPLE_IP,
                           address_attribute(source_attribute(ip), ip.source) +
                               address_attribute(is_ipv4 ? CTA_IP_V4_DST : CTA_IP_V6_DST, ip.destination)) +
         raw_netlink::nest(CTA_TUPLE_PROTO,
                           raw_netlink::number(CTA_PROTO_NUM, ip.protocol) + tracked_ports(ip, payload));
}

// It goes to whoever sends the connection's other direction.
std::optional<IpAddress> tracked_receiver(const Sandbox& sandbox, uint32_t station, const IpSummary& ip,
                                          std::string_view payload) {
  const nfgenmsg header{family_of(ip), NFNETLINK_V0, 0};
  const std::string body =
      std::string{bytes_of(header)} + raw_netlink::nest(CTA_TUPLE_REPLY, tracked_tuple(ip, payload));
  const std::string answer = sandbox.ask_of_connections(
      station, raw_netlink::request(NFNL_SUBSYS_CTNETLINK << 8 | IPCTNL_MSG_CT_GET, 0, body));
  if (answer.size() < sizeof header) return std::nullopt;
  for (const uint16_t direction : std::array<uint16_t, 2>{CTA_TUPLE_ORIG, CTA_TUPLE_REPLY}) {
    using raw_netlink::find;
    IpAddress sender{ip.source.version};
    const std::string_view tuple = find(std::string_view{answer}.substr(sizeof header), direction);
    std::ranges::copy(find(find(tuple, CTA_TUPLE_IP), source_attribute(ip)), sender.bytes.begin());
    if (sender != ip.source) return sender;
  }
  return ip.destination;
}

std::string neighbour_named(const IpAddress& address, uint8_t flags, uint16_t state = NUD_NONE) {
  const ndmsg header{
      .ndm_family = family_of(address), .ndm_ifindex = kLanBridge, .ndm_state = state, .ndm_flags = flags};
  return std::string{bytes_of(header)} + address_attribute(NDA_DST, address);
}

Neighbour::State neighbours_state(uint16_t kernels) {
  if (kernels == NUD_NONE) return Neighbour::kUnasked;
  if (kernels == NUD_INCOMPLETE) return Neighbour::kAsking;
  return kernels == NUD_FAILED ? Neighbour::kFailed : Neighbour::kAnswered;
}

}  // namespace

// An ICMP error goes where an answer to the packet that it quotes would.
std::optional<IpAddress> destination_after_nat(const Sandbox& sandbox, uint32_t station, const IpSummary& ip,
                                               std::string_view packet) {
  const std::string_view payload = packet.substr(ip.payload_at);
  if (ip.may_be_answered) return tracked_receiver(sandbox, station, ip, payload);
  const std::string_view quote = payload.substr(std::min(payload.size(), kIcmpHeaderBytes));
  std::optional<IpSummary> answer = summarise(quote);
  if (!is_icmp(ip) || !answer || answer->source != ip.destination) return std::nullopt;
  std::swap(answer->source, answer->destination);
  std::swap(answer->src_port, answer->dst_port);
  std::string echo{quote.substr(answer->payload_at, kIcmpHeaderBytes)};
  const int both_types =
      family_of(ip) == AF_INET ? ICMP_ECHO ^ ICMP_ECHOREPLY : ICMP6_ECHO_REQUEST ^ ICMP6_ECHO_REPLY;
  if (!echo.empty()) echo[0] = static_cast<char>(echo[0] ^ both_types);
  return tracked_receiver(sandbox, station, *answer, echo);
}

bool has_socket_at_destination(const Sandbox& sandbox, uint32_t station, const IpSummary& ip) {
  if (ip.protocol != IPPROTO_TCP && ip.protocol != IPPROTO_UDP) return false;
  inet_diag_sockid id{.idiag_sport = htons(ip.src_port),
                      .idiag_dport = htons(ip.dst_port),
                      .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  std::memcpy(id.idiag_src, ip.source.bytes.data(), sizeof id.idiag_src);
  std::memcpy(id.idiag_dst, ip.destination.bytes.data(), sizeof id.idiag_dst);
  // The kernel takes UDP's ends as the packet has them, and TCP's as the socket does.
  if (ip.protocol == IPPROTO_TCP) {
    std::swap(id.idiag_sport, id.idiag_dport);
    std::swap(id.idiag_src, id.idiag_dst);
  }
  const inet_diag_req_v2 question{.sdiag_family = family_of(ip), .sdiag_protocol = ip.protocol, .id = id};
  const std::string answer =
      sandbox.ask_of_sockets(station, raw_netlink::request(SOCK_DIAG_BY_FAMILY, 0, bytes_of(question)));
  if (answer.size() < sizeof(inet_diag_msg)) return false;
  const auto found = header_at<inet_diag_msg>(answer);
  return std::ranges::any_of(found.id.idiag_src, [](uint32_t word) { return word != 0; });
}

// A namespace's rule set has the generation 1 until something changes it. Rules of the older iptables have
// none, but show in the connections that they have the kernel track.
bool has_firewall(const Sandbox& sandbox, uint32_t station) {
  const auto number_in_answer = [&](int request, uint16_t type) {
    const nfgenmsg header{AF_UNSPEC, NFNETLINK_V0, 0};
    const std::string answer = sandbox.ask_of_connections(
        station, raw_netlink::request(static_cast<uint16_t>(request), 0, bytes_of(header)));
    const std::string_view number =
        raw_netlink::find(std::string_view{answer}.substr(std::min(answer.size(), sizeof header)), type);
    return number.size() == sizeof(uint32_t) ? std::optional{ntohl(header_at<uint32_t>(number))}
                                             : std::nullopt;
  };
  // Each request to a part that the kernel lacks would have it look for a module.
  static std::atomic<bool> lacks_nftables{false};
  const auto connections =
      number_in_answer(NFNL_SUBSYS_CTNETLINK << 8 | IPCTNL_MSG_CT_GET_STATS, CTA_STATS_GLOBAL_ENTRIES);
  if (connections != 0U || lacks_nftables) return connections > 0U;
  const auto generation = number_in_answer(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETGEN, NFTA_GEN_ID);
  if (!generation) lacks_nftables = true;
  return generation > 1U;
}

std::string flow_of(const IpSummary& ip, std::string_view packet) {
  std::string flow{bytes_of(std::array<uint16_t, 3>{ip.protocol, ip.src_port, ip.dst_port})};
  flow.append(bytes_of(ip.source.bytes)).append(bytes_of(ip.destination.bytes));
  return is_icmp(ip) ? flow + tracked_ports(ip, packet.substr(ip.payload_at)) : flow;
}

bool is_address_of_device(const Sandbox& sandbox, uint32_t station, size_t device, const IpAddress& address) {
  const std::string body =
      std::string{bytes_of(rtmsg{.rtm_family = family_of(address)})} + address_attribute(RTA_DST, address);
  const std::string route =
      sandbox.ask_of_routes(station, device, raw_netlink::request(RTM_GETROUTE, 0, body));
  if (route.size() < sizeof(rtmsg)) return false;
  const uint8_t type = header_at<rtmsg>(route).rtm_type;
  return type == RTN_LOCAL || type == RTN_BROADCAST || type == RTN_ANYCAST;
}

RouteTaken route_of(const Sandbox& sandbox, uint32_t link, const IpSummary& ip, uint32_t mark) {
  using raw_netlink::number;
  const rtmsg header{.rtm_family = family_of(ip),
                     .rtm_tos = static_cast<uint8_t>(IPTOS_DSCP(ip.traffic_class))};
  std::string body = std::string{bytes_of(header)} + address_attribute(RTA_DST, ip.destination) +
                     address_attribute(RTA_SRC, ip.source) +
                     number(RTA_IIF, sandbox.number_of_interface(link)) + number(RTA_MARK, mark);
  // The kernel takes a question about no other protocol.
  const uint8_t icmp = family_of(ip) == AF_INET ? uint8_t{IPPROTO_ICMP} : uint8_t{IPPROTO_ICMPV6};
  if (ip.protocol == IPPROTO_TCP || ip.protocol == IPPROTO_UDP || ip.protocol == icmp) {
    body += number(RTA_IP_PROTO, ip.protocol) + number(RTA_SPORT, htons(ip.src_port)) +
            number(RTA_DPORT, htons(ip.dst_port));
  }
  const std::string route = sandbox.ask_of_routes(link, {}, raw_netlink::request(RTM_GETROUTE, 0, body));
  if (route.size() < sizeof(rtmsg)) return {};
  const uint8_t type = header_at<rtmsg>(route).rtm_type;
  const std::string_view attributes = std::string_view{route}.substr(sizeof(rtmsg));
  if (type != RTN_UNICAST || raw_netlink::find(attributes, RTA_OIF) != bytes_of(kLanBridge))
    return {type != RTN_UNREACHABLE};
  // An IPv4 route may have a next hop in IPv6, which comes after its family.
  const std::string_view via = raw_netlink::find(attributes, RTA_VIA);
  IpAddress next_hop = via.empty() ? ip.destination : IpAddress{IpVersion::k6};
  std::ranges::copy(via.empty() ? raw_netlink::find(attributes, RTA_GATEWAY) : via.substr(sizeof(rtvia)),
                    next_hop.bytes.begin());
  return {true, next_hop};
}

std::set<uint32_t> marks_in_rules(const Sandbox& sandbox, uint32_t station, IpVersion version) {
  std::set<uint32_t> marks;
  for (const std::string& rule : sandbox.list_rules(station, family_of(IpAddress{version}))) {
    const std::string_view attributes = std::string_view{rule}.substr(sizeof(fib_rule_hdr));
    const std::string_view author = raw_netlink::find(attributes, FRA_PROTOCOL);
    if (author == bytes_of(uint8_t{RTPROT_KERNEL}) || author == bytes_of(kOwnRoutingProtocol)) continue;
    // A rule for unmarked packets has only a mask.
    std::string_view mark = raw_netlink::find(attributes, FRA_FWMARK);
    if (mark.empty()) mark = raw_netlink::find(attributes, FRA_FWMASK);
    marks.insert(mark.empty() ? 0 : header_at<uint32_t>(mark));
  }
  return marks;
}

Neighbour neighbour_on_lan(const Sandbox& sandbox, uint32_t station, const IpAddress& address) {
  const std::string answer =
      sandbox.ask_of_routes(station, {}, raw_netlink::request(RTM_GETNEIGH, 0, neighbour_named(address, 0)));
  if (answer.size() < sizeof(ndmsg)) return {};
  const auto header = header_at<ndmsg>(answer);
  const std::string_view attributes = std::string_view{answer}.substr(sizeof header);
  const std::string_view questions = raw_netlink::find(attributes, NDA_PROBES);
  return {.state = neighbours_state(header.ndm_state),
          .is_fixed = (header.ndm_state & (NUD_PERMANENT | NUD_NOARP)) != 0,
          .flags = header.ndm_flags,
          .questions = questions.size() < sizeof(uint32_t) ? 0 : header_at<uint32_t>(questions),
          .hardware_address = std::string{raw_netlink::find(attributes, NDA_LLADDR)}};
}

void doubt_neighbour(const Sandbox& sandbox, uint32_t station, const IpAddress& address,
                     const Neighbour& entry) {
  const std::string unasked = neighbour_named(address, entry.flags);
  sandbox.ask_of_routes(station, {}, raw_netlink::request(RTM_NEWNEIGH, NLM_F_REPLACE | NLM_F_ACK, unasked));
}

// Failing the entry would send errors at once. A bridge drops in silence what it is to send to itself.
void discard_for_neighbour(const Sandbox& sandbox, uint32_t station, const IpAddress& address,
                           const Neighbour& entry) {
  const std::string answered = neighbour_named(address, entry.flags, NUD_STALE) +
                               raw_netlink::number(NDA_LLADDR, sandbox.bridge_of(station).hardware_address);
  sandbox.ask_of_routes(station, {}, raw_netlink::request(RTM_NEWNEIGH, NLM_F_REPLACE | NLM_F_ACK, answered));
  doubt_neighbour(sandbox, station, address, entry);
}

int port_of_neighbour(const Sandbox& sandbox, uint32_t station, const Neighbour& entry) {
  const std::string body = std::string{bytes_of(ndmsg{.ndm_family = AF_BRIDGE})} +
                           raw_netlink::attribute(NDA_LLADDR, entry.hardware_address) +
                           raw_netlink::number(NDA_MASTER, kLanBridge);
  const std::string found = sandbox.ask_of_routes(station, {}, raw_netlink::request(RTM_GETNEIGH, 0, body));
  return found.size() < sizeof(ndmsg) ? 0 : header_at<ndmsg>(found).ndm_ifindex;
}

}  // namespace skein

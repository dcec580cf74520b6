#include "dataplane/io/next_hop.hh"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <net/if_arp.h>
#include <netinet/icmp6.h>
#include <netinet/ip6.h>

#include "apps/sandbox/spec.hh"
#include "base/bytes.hh"
#include "dataplane/packet/ip_packet.hh"

namespace skein {
namespace {

// RFC 826, for IPv4 on Ethernet.
struct Arp {
  struct Party {
    HardwareAddress hardware;
    std::array<uint8_t, 4> address;
  };
  arphdr header;
  Party sender, target;
};

// RFC 4861, 4.4, with the option that has the target's hardware address.
struct Advertisement {
  nd_neighbor_advert message;
  nd_opt_hdr option;
  HardwareAddress hardware;
};
constexpr uint8_t kUnforwardedHopLimit = 255;

template <typename Address>
Address parsed(int family, const char* text) {
  Address address{};
  inet_pton(family, text, &address);
  return address;
}

std::string answer_arp(std::string_view request) {
  if (request.size() < sizeof(Arp)) return {};
  const auto asked = header_at<Arp>(request);
  const auto own = parsed<std::array<uint8_t, 4>>(AF_INET, kNextHop4);
  arphdr header{htons(ARPHRD_ETHER), htons(ETH_P_IP), ETH_ALEN, sizeof own, htons(ARPOP_REQUEST)};
  if (bytes_of(asked.header) != bytes_of(header) || asked.target.address != own) return {};
  header.ar_op = htons(ARPOP_REPLY);
  return std::string{bytes_of(Arp{header, {kHubHardwareAddress, own}, asked.sender})};
}

uint16_t icmp6_checksum(const ip6_hdr& header, std::string_view message) {
  std::string covered;
  covered.append(bytes_of(header.ip6_src)).append(bytes_of(header.ip6_dst)).append(bytes_of(header.ip6_plen));
  return internet_checksum(covered.append(message), IPPROTO_ICMPV6);
}

std::string answer_solicitation(std::string_view packet) {
  if (packet.size() < sizeof(ip6_hdr) + sizeof(nd_neighbor_solicit)) return {};
  const auto asker = header_at<ip6_hdr>(packet);
  const auto asked = header_at<nd_neighbor_solicit>(packet, sizeof asker);
  if (asker.ip6_nxt != IPPROTO_ICMPV6 || asked.nd_ns_type != ND_NEIGHBOR_SOLICIT) return {};
  const auto own = parsed<in6_addr>(AF_INET6, kNextHop6);
  // One that is addressed to another endpoint is a packet like any other.
  if (!IN6_IS_ADDR_MULTICAST(&asker.ip6_dst) && bytes_of(asker.ip6_dst) != bytes_of(own)) return {};
  if (bytes_of(asked.nd_ns_target) != bytes_of(own) || asker.ip6_hlim != kUnforwardedHopLimit ||
      icmp6_checksum(asker, packet.substr(sizeof asker, ntohs(asker.ip6_plen))) != 0)
    return {};

  // One that has no address yet is asking whether it may take this one (RFC 4861, 7.2.4).
  const bool has_address = bytes_of(asker.ip6_src) != bytes_of(in6addr_any);
  ip6_hdr header{};
  header.ip6_vfc = 6 << 4;
  header.ip6_plen = htons(sizeof(Advertisement));
  header.ip6_nxt = IPPROTO_ICMPV6;
  header.ip6_hlim = kUnforwardedHopLimit;
  header.ip6_src = own;
  header.ip6_dst = has_address ? asker.ip6_src : parsed<in6_addr>(AF_INET6, "ff02::1");
  Advertisement answer{{}, {ND_OPT_TARGET_LINKADDR, 1}, kHubHardwareAddress};
  answer.message.nd_na_type = ND_NEIGHBOR_ADVERT;
  answer.message.nd_na_flags_reserved =
      ND_NA_FLAG_ROUTER | ND_NA_FLAG_OVERRIDE | (has_address ? ND_NA_FLAG_SOLICITED : 0);
  answer.message.nd_na_target = own;
  answer.message.nd_na_cksum = htons(icmp6_checksum(header, bytes_of(answer)));
  return std::string{bytes_of(header)}.append(bytes_of(answer));
}

}  // namespace

std::string next_hops_answer(std::string_view frame) {
  if (frame.size() < ETH_HLEN) return {};
  auto ethernet = header_at<ethhdr>(frame);
  const uint16_t type = ntohs(ethernet.h_proto);
  if (type != ETH_P_ARP && type != ETH_P_IPV6) return {};
  frame.remove_prefix(ETH_HLEN);
  std::string answer = type == ETH_P_ARP ? answer_arp(frame) : answer_solicitation(frame);
  if (answer.empty()) return {};
  std::memcpy(ethernet.h_dest, ethernet.h_source, ETH_ALEN);
  std::memcpy(ethernet.h_source, kHubHardwareAddress.data(), ETH_ALEN);
  return answer.insert(0, bytes_of(ethernet));
}

}  // namespace skein

#include "dataplane/packet/ip_packet.hh"

#include <arpa/inet.h>
#include <netinet/icmp6.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/ip_icmp.h>

#include <cstring>

#include "base/bytes.hh"

namespace skein {
namespace {

constexpr size_t kExtensionUnit = 8, kFragmentUnit = 8;
constexpr unsigned kFlowLabelBits = 20;
constexpr char kEcnInSecondByte6 = IPTOS_ECN_MASK << 4;
// The largest ICMP error: RFC 1812, 4.3.2.3, and RFC 4443, 2.4.
constexpr size_t kLargestError4 = 576, kLargestError6 = 1280;

template <typename Header>
std::string on_wire(const Header& header) {
  return std::string{bytes_of(header)};
}

template <typename Address>
IpAddress address_from(IpVersion version, const Address& raw) {
  IpAddress address{version};
  std::memcpy(address.bytes.data(), &raw, sizeof raw);
  return address;
}

std::string_view view_of(std::span<char> packet) { return {packet.data(), packet.size()}; }
size_t header_bytes(const iphdr& header) { return header.ihl * size_t{4}; }

bool is_icmp_error(uint8_t protocol, uint8_t type) {
  if (protocol == IPPROTO_ICMPV6) return (type & ICMP6_INFOMSG_MASK) == 0;
  return protocol == IPPROTO_ICMP && !ICMP_INFOTYPE(type);
}

void read_transport(std::string_view transport, IpSummary& summary) {
  if (transport.size() < 2 * sizeof(uint16_t)) return;
  const uint8_t protocol = summary.protocol;
  if (protocol == IPPROTO_TCP || protocol == IPPROTO_UDP || protocol == IPPROTO_SCTP) {
    summary.src_port = ntohs(header_at<uint16_t>(transport));
    summary.dst_port = ntohs(header_at<uint16_t>(transport, sizeof(uint16_t)));
  }
  summary.may_be_answered = !is_icmp_error(protocol, header_at<uint8_t>(transport));
}

std::optional<IpSummary> summarise4(std::string_view packet) {
  const auto header = header_at<iphdr>(packet);
  if (header_bytes(header) < sizeof header || header_bytes(header) > packet.size()) return std::nullopt;
  if (internet_checksum(packet.substr(0, header_bytes(header))) != 0) return std::nullopt;
  IpSummary summary{address_from(IpVersion::k4, header.saddr), address_from(IpVersion::k4, header.daddr),
                    header.ttl, header.protocol};
  summary.may_be_answered = (ntohs(header.frag_off) & IP_OFFMASK) == 0;
  summary.is_fragment = (ntohs(header.frag_off) & (IP_OFFMASK | IP_MF)) != 0;
  summary.may_be_cut = (ntohs(header.frag_off) & IP_DF) == 0;
  summary.traffic_class = header.tos;
  summary.datagram_id = header.id;
  summary.payload_at = static_cast<uint32_t>(header_bytes(header));
  if (summary.may_be_answered) read_transport(packet.substr(header_bytes(header)), summary);
  return summary;
}

bool is_extension(uint8_t protocol) {
  return protocol == IPPROTO_HOPOPTS || protocol == IPPROTO_ROUTING || protocol == IPPROTO_FRAGMENT ||
         protocol == IPPROTO_DSTOPTS;
}

IpSummary summarise6(std::string_view packet) {
  const auto header = header_at<ip6_hdr>(packet);
  IpSummary summary{address_from(IpVersion::k6, header.ip6_src), address_from(IpVersion::k6, header.ip6_dst),
                    header.ip6_hlim, header.ip6_nxt};
  summary.traffic_class = static_cast<uint8_t>(ntohl(header.ip6_flow) >> kFlowLabelBits);
  std::string_view rest = packet.substr(sizeof header);
  while (summary.may_be_answered && is_extension(summary.protocol) && rest.size() >= kExtensionUnit) {
    const auto extension = header_at<ip6_ext>(rest);
    const bool is_fragment = summary.protocol == IPPROTO_FRAGMENT;
    summary.is_fragment = summary.is_fragment || is_fragment;
    if (is_fragment) {
      const auto fragment = header_at<ip6_frag>(rest);
      summary.may_be_answered = (fragment.ip6f_offlg & IP6F_OFF_MASK) == 0;
      summary.datagram_id = fragment.ip6f_ident;
    }
    rest.remove_prefix(std::min(rest.size(), kExtensionUnit * (is_fragment ? 1 : 1 + extension.ip6e_len)));
    summary.protocol = extension.ip6e_nxt;
  }
  summary.payload_at = static_cast<uint32_t>(packet.size() - rest.size());
  if (summary.may_be_answered) read_transport(rest, summary);
  return summary;
}

// Stores an IPv4 header over the packet's own, and corrects the checksum, which also covers any options.
void store_header(std::span<char> packet, iphdr header) {
  header.check = 0;
  std::memcpy(packet.data(), &header, sizeof header);
  header.check = htons(internet_checksum(view_of(packet.first(header_bytes(header)))));
  std::memcpy(packet.data(), &header, sizeof header);
}

std::string icmp_error4(icmphdr icmp, std::string_view dropped, const IpAddress& router, uint8_t ttl) {
  const std::string quote{dropped.substr(0, kLargestError4 - sizeof(iphdr) - sizeof(icmphdr))};
  icmp.checksum = htons(internet_checksum(on_wire(icmp) + quote));

  iphdr header{};
  header.version = IPVERSION;
  header.ihl = sizeof header / 4;
  header.tot_len = htons(static_cast<uint16_t>(sizeof header + sizeof icmp + quote.size()));
  header.ttl = ttl;
  header.protocol = IPPROTO_ICMP;
  std::memcpy(&header.saddr, router.bytes.data(), sizeof header.saddr);
  header.daddr = header_at<iphdr>(dropped).saddr;
  std::string packet = on_wire(header) + on_wire(icmp) + quote;
  store_header(packet, header);
  return packet;
}

std::string icmp_error6(icmp6_hdr icmp, std::string_view dropped, const IpAddress& router, uint8_t ttl) {
  const std::string quote{dropped.substr(0, kLargestError6 - sizeof(ip6_hdr) - sizeof(icmp6_hdr))};
  ip6_hdr header{};
  header.ip6_vfc = 6 << 4;
  header.ip6_plen = htons(static_cast<uint16_t>(sizeof(icmp6_hdr) + quote.size()));
  header.ip6_nxt = IPPROTO_ICMPV6;
  header.ip6_hlim = ttl;
  std::memcpy(&header.ip6_src, router.bytes.data(), sizeof header.ip6_src);
  header.ip6_dst = header_at<ip6_hdr>(dropped).ip6_src;

  const std::string pseudo_header = on_wire(header.ip6_src) + on_wire(header.ip6_dst) +
                                    on_wire(header.ip6_plen) + on_wire(htons(IPPROTO_ICMPV6));
  icmp.icmp6_cksum = htons(internet_checksum(pseudo_header + on_wire(icmp) + quote));
  return on_wire(header) + on_wire(icmp) + quote;
}

// Only a first fragment carries every option. As Linux does, later ones get no-ops in place of the rest.
void blank_uncopied_options(std::string& header) {
  for (size_t at = sizeof(iphdr); at + 1 < header.size() && header[at] != IPOPT_END;) {
    const size_t length = header[at] == IPOPT_NOP ? 1 : static_cast<uint8_t>(header[at + 1]);
    if (length == 0 || at + length > header.size()) return;
    if (IPOPT_COPIED(header[at]) == 0) header.replace(at, length, length, IPOPT_NOP);
    at += length;
  }
}

}  // namespace

std::string IpAddress::text() const {
  std::array<char, INET6_ADDRSTRLEN> buffer{};
  return inet_ntop(version == IpVersion::k4 ? AF_INET : AF_INET6, bytes.data(), buffer.data(), buffer.size());
}

IpVersion version_of(std::string_view packet) {
  return static_cast<IpVersion>(header_at<uint8_t>(packet) >> 4);
}

// A header cannot give the size of a joined packet of over 64 KiB.
std::optional<size_t> size_without_padding(std::string_view start, size_t in_frame) {
  if (start.size() < sizeof(iphdr)) return std::nullopt;
  if (in_frame > UINT16_MAX) return in_frame;
  const size_t size = version_of(start) == IpVersion::k4
                          ? ntohs(header_at<uint16_t>(start, offsetof(iphdr, tot_len)))
                          : sizeof(ip6_hdr) + ntohs(header_at<uint16_t>(start, offsetof(ip6_hdr, ip6_plen)));
  return size >= sizeof(iphdr) && size <= in_frame ? std::optional{size} : std::nullopt;
}

std::optional<IpSummary> summarise(std::string_view packet) {
  if (packet.size() >= sizeof(iphdr) && version_of(packet) == IpVersion::k4) return summarise4(packet);
  if (packet.size() >= sizeof(ip6_hdr) && version_of(packet) == IpVersion::k6) return summarise6(packet);
  return std::nullopt;
}

void set_ttl(std::span<char> packet, uint8_t ttl) {
  if (version_of(view_of(packet)) == IpVersion::k6) {
    packet[offsetof(ip6_hdr, ip6_hlim)] = static_cast<char>(ttl);
    return;
  }
  auto header = header_at<iphdr>(view_of(packet));
  header.ttl = ttl;
  store_header(packet, header);
}

bool mark_congestion(std::span<char> packet) {
  if (version_of(view_of(packet)) == IpVersion::k6) {
    if ((packet[1] & kEcnInSecondByte6) == 0) return false;
    packet[1] |= kEcnInSecondByte6;
    return true;
  }
  auto header = header_at<iphdr>(view_of(packet));
  if (IPTOS_ECN(header.tos) == IPTOS_ECN_NOT_ECT) return false;
  header.tos |= IPTOS_ECN_CE;
  store_header(packet, header);
  return true;
}

std::string time_exceeded(std::string_view expired, const IpAddress& router, uint8_t ttl) {
  if (router.version == IpVersion::k4)
    return icmp_error4({.type = ICMP_TIME_EXCEEDED, .code = ICMP_EXC_TTL}, expired, router, ttl);
  return icmp_error6({.icmp6_type = ICMP6_TIME_EXCEEDED, .icmp6_code = ICMP6_TIME_EXCEED_TRANSIT}, expired,
                     router, ttl);
}

std::string too_big(std::string_view packet, const IpAddress& router, uint8_t ttl, size_t mtu) {
  if (router.version == IpVersion::k4) {
    icmphdr icmp{.type = ICMP_DEST_UNREACH, .code = ICMP_FRAG_NEEDED};
    icmp.un.frag.mtu = htons(static_cast<uint16_t>(mtu));
    return icmp_error4(icmp, packet, router, ttl);
  }
  icmp6_hdr icmp{.icmp6_type = ICMP6_PACKET_TOO_BIG};
  icmp.icmp6_mtu = htonl(static_cast<uint32_t>(mtu));
  return icmp_error6(icmp, packet, router, ttl);
}

std::vector<std::string> cut_into_fragments(std::string_view packet, size_t mtu) {
  const auto whole = header_at<iphdr>(packet);
  std::string header_and_options{packet.substr(0, header_bytes(whole))};
  const std::string_view data = packet.substr(header_bytes(whole));
  const size_t step = (mtu - header_bytes(whole)) / kFragmentUnit * kFragmentUnit;
  std::vector<std::string> fragments;
  for (size_t at = 0; at < data.size(); at += step) {
    std::string& fragment = fragments.emplace_back(header_and_options).append(data.substr(at, step));
    iphdr header = whole;
    header.tot_len = htons(static_cast<uint16_t>(fragment.size()));
    const size_t more = at + step < data.size() ? IP_MF : 0;
    header.frag_off = htons(static_cast<uint16_t>((ntohs(whole.frag_off) + at / kFragmentUnit) | more));
    store_header(fragment, header);
    blank_uncopied_options(header_and_options);
  }
  return fragments;
}

// The sum is the same in either byte order and for any width of word (RFC 1071, 2).
uint16_t internet_checksum(std::string_view bytes, uint32_t earlier_sum) {
  uint64_t sum = htonl(earlier_sum);
  const size_t whole = bytes.size() - bytes.size() % sizeof(uint32_t);
  // Compilers turn a loop of a fixed length into vectors.
  std::array<uint64_t, 8> sums{};
  size_t at = 0;
  for (std::array<uint64_t, sums.size()> words; at + sizeof words <= whole; at += sizeof words) {
    std::memcpy(words.data(), bytes.data() + at, sizeof words);
#pragma GCC unroll 8
    for (size_t lane = 0; lane < sums.size(); ++lane)
      sums[lane] += (words[lane] & UINT32_MAX) + (words[lane] >> 32);
  }
  for (const uint64_t lanes_sum : sums) sum += lanes_sum;
  for (; at < whole; at += sizeof(uint32_t)) sum += header_at<uint32_t>(bytes, at);
  uint32_t rest = 0;
  bytes.copy(reinterpret_cast<char*>(&rest), sizeof rest, whole);
  sum += rest;
  while (sum > UINT16_MAX) sum = (sum & UINT16_MAX) + (sum >> 16);
  return ntohs(static_cast<uint16_t>(~sum));
}

}  // namespace skein

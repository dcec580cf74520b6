#include "dataplane/io/wire_frames.hh"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>

#include "dataplane/packet/ip_packet.hh"

namespace skein {
namespace {

// A header that differs from one segment to the next.
struct WireHeader {
  uint8_t protocol = 0;  // IPPROTO_IPIP for IPv4.
  size_t at = 0, end = 0;
  uint8_t next = 0;  // What an IP header is followed by.
};

uint8_t byte_in(std::string_view frame, size_t at) {
  return at < frame.size() ? header_at<uint8_t>(frame, at) : 0;
}

uint16_t word_in(std::string_view frame, size_t at) {
  return static_cast<uint16_t>(byte_in(frame, at) << 8 | byte_in(frame, at + 1));
}

void store_word(std::string& frame, size_t at, size_t word) {
  frame[at] = static_cast<char>(word >> 8);
  frame[at + 1] = static_cast<char>(word);
}

// Only one whose packet ends with the frame. Past 64 KiB, a packet gives its length as 0.
std::optional<WireHeader> ip_header_in(std::string_view frame, size_t at) {
  const auto is_length = [&](size_t field, size_t from) {
    return from < frame.size() &&
           word_in(frame, at + field) == (frame.size() - from > UINT16_MAX ? 0 : frame.size() - from);
  };
  const uint8_t first = byte_in(frame, at);
  if (const size_t bytes = (first & 0xfU) * size_t{4};
      first >> 4 == 4 && bytes >= sizeof(iphdr) && is_length(offsetof(iphdr, tot_len), at))
    return WireHeader{IPPROTO_IPIP, at, at + bytes, byte_in(frame, at + offsetof(iphdr, protocol))};
  if (first >> 4 != 6 || !is_length(offsetof(ip6_hdr, ip6_plen), at + sizeof(ip6_hdr))) return std::nullopt;
  WireHeader header{IPPROTO_IPV6, at, at + sizeof(ip6_hdr), byte_in(frame, at + offsetof(ip6_hdr, ip6_nxt))};
  while (header.end < frame.size() && (header.next == IPPROTO_HOPOPTS || header.next == IPPROTO_ROUTING ||
                                       header.next == IPPROTO_DSTOPTS)) {
    header.next = byte_in(frame, header.end);
    header.end += 8 * (size_t{1} + byte_in(frame, header.end + 1));
  }
  return header;
}

// From the outermost, or none if the frame is of no known form. Offloads says only where the innermost
// transport header is, and nothing of a tunnel. Whatever that tunnel is, an IP header ends there.
std::vector<WireHeader> headers_to_cut(std::string_view frame, const Offloads& offloads) {
  size_t type_at = offsetof(ethhdr, h_proto);
  while (word_in(frame, type_at) == ETH_P_8021Q || word_in(frame, type_at) == ETH_P_8021AD) type_at += 4;
  const std::optional<WireHeader> outer = ip_header_in(frame, type_at + 2);
  if (!outer) return {};
  std::vector<WireHeader> headers{*outer};
  const size_t transport =
      (offloads.flags & Offloads::kNeedsChecksum) != 0 ? offloads.checksum_start : outer->end;
  if (transport > outer->end && (outer->next == IPPROTO_UDP || outer->next == IPPROTO_GRE))
    headers.push_back({outer->next, outer->end});
  for (size_t at = outer->end; headers.back().end != transport; ++at) {
    if (at >= transport) return {};
    if (const auto inner = ip_header_in(frame, at); inner && inner->end == transport)
      headers.push_back(*inner);
  }
  const auto type = static_cast<uint8_t>(offloads.segment_type & ~Offloads::kWithEcn);
  const bool is_tcp = type == Offloads::kTcp4 || type == Offloads::kTcp6;
  const size_t bytes = is_tcp ? size_t{4} * (byte_in(frame, transport + 12) >> 4U) : sizeof(udphdr);
  const uint8_t protocol = headers.back().next;
  const bool is_known = is_tcp ? protocol == IPPROTO_TCP && bytes >= sizeof(tcphdr)
                               : protocol == IPPROTO_UDP && type == Offloads::kUdp;
  if (!is_known || transport + bytes >= frame.size()) return {};
  headers.push_back({protocol, transport, transport + bytes});
  return headers;
}

// Over all from `header` on, and for TCP and UDP over the addresses of `ip` too.
void store_checksum(std::string& frame, const WireHeader& header, size_t field, const WireHeader& ip) {
  store_word(frame, header.at + field, 0);
  const std::string_view whole = frame, covered = whole.substr(header.at);
  const std::string_view addresses =
      ip.protocol == IPPROTO_IPIP ? whole.substr(ip.at + offsetof(iphdr, saddr), 2 * sizeof(in_addr))
                                  : whole.substr(ip.at + offsetof(ip6_hdr, ip6_src), 2 * sizeof(in6_addr));
  const auto pseudo_header = static_cast<uint16_t>(
      ~internet_checksum(addresses, header.protocol + static_cast<uint32_t>(covered.size())));
  const uint16_t sum = internet_checksum(covered, header.protocol == IPPROTO_GRE ? 0 : pseudo_header);
  store_word(frame, header.at + field, sum == 0 && header.protocol == IPPROTO_UDP ? UINT16_MAX : sum);
}

struct SegmentPlace {
  size_t number = 0, offset = 0;  // In the whole's payload.
  bool is_last = false;
  // With classic ECN, CWR is said once. With Accurate ECN (RFC 9768) it is a bit of a counter, in every
  // segment.
  bool drops_cwr = false;
};

void fit_tcp_header(std::string& segment, size_t at, SegmentPlace place) {
  constexpr uint8_t kWindowReduced = 0x80;
  auto tcp = header_at<tcphdr>(segment, at);
  tcp.th_seq = htonl(ntohl(tcp.th_seq) + static_cast<uint32_t>(place.offset));
  if (place.drops_cwr) tcp.th_flags &= static_cast<uint8_t>(~kWindowReduced);
  if (!place.is_last) tcp.th_flags &= static_cast<uint8_t>(~(TH_FIN | TH_PUSH));
  std::memcpy(&segment[at], &tcp, sizeof tcp);
}

// From the innermost, since a tunnel's checksum covers the headers inside it.
void fit_headers(std::string& segment, std::span<const WireHeader> headers, SegmentPlace place) {
  constexpr uint8_t kGreHasChecksum = 0x80;
  for (size_t depth = headers.size(); depth-- > 0;) {
    const WireHeader& header = headers[depth];
    const size_t at = header.at, length = segment.size() - at;
    if (header.protocol == IPPROTO_IPIP) {
      store_word(segment, at + offsetof(iphdr, tot_len), length);
      store_word(segment, at + offsetof(iphdr, id),
                 word_in(segment, at + offsetof(iphdr, id)) + place.number);
      store_word(segment, at + offsetof(iphdr, check), 0);
      store_word(segment, at + offsetof(iphdr, check), internet_checksum({&segment[at], header.end - at}));
    } else if (header.protocol == IPPROTO_IPV6) {
      store_word(segment, at + offsetof(ip6_hdr, ip6_plen), length - sizeof(ip6_hdr));
    } else if (header.protocol == IPPROTO_TCP) {
      fit_tcp_header(segment, at, place);
      store_checksum(segment, header, offsetof(tcphdr, th_sum), headers[depth - 1]);
    } else if (header.protocol == IPPROTO_UDP) {
      store_word(segment, at + offsetof(udphdr, uh_ulen), length);
      if (word_in(segment, at + offsetof(udphdr, uh_sum)) != 0)
        store_checksum(segment, header, offsetof(udphdr, uh_sum), headers[depth - 1]);
    } else if ((byte_in(segment, at) & kGreHasChecksum) != 0) {
      store_checksum(segment, header, 4, headers[depth - 1]);
    }
  }
}

// SCTP has a CRC-32C in place of a sum, and stores its low byte first (RFC 9260, appendix A).
void finish_sctp_checksum(std::span<char> packet, size_t field) {
  constexpr uint32_t kReflectedPolynomial = 0x82f6'3b78;
  std::memset(&packet[field], 0, sizeof(uint32_t));
  uint32_t crc = UINT32_MAX;
  for (const char byte : packet) {
    crc ^= static_cast<uint8_t>(byte);
    for (int bit = 0; bit < 8; ++bit) crc = crc >> 1 ^ (crc & 1) * kReflectedPolynomial;
  }
  crc = htole32(~crc);
  std::memcpy(&packet[field], &crc, sizeof crc);
}

// Only the field's place tells SCTP from the others.
void finish_any_checksum(std::span<char> frame, const Offloads& offloads) {
  constexpr size_t kSctpField = 8;
  if (offloads.checksum_offset != kSctpField) return finish_checksum(frame, offloads);
  if (offloads.checksum_start + kSctpField + sizeof(uint32_t) <= frame.size())
    finish_sctp_checksum(frame.subspan(offloads.checksum_start), kSctpField);
}

}  // namespace

bool put_on_wire(std::span<char> frame, const Offloads& offloads,
                 const std::function<void(std::string_view)>& sink) {
  const std::string_view whole{frame.data(), frame.size()};
  if (offloads.segment_type == 0) {
    if ((offloads.flags & Offloads::kNeedsChecksum) != 0) finish_any_checksum(frame, offloads);
    sink(whole);
    return true;
  }
  const std::vector<WireHeader> headers = headers_to_cut(whole, offloads);
  const size_t step = offloads.segment_bytes;
  if (headers.empty() || step == 0) return false;
  const std::string_view payload = whole.substr(headers.back().end);
  const bool has_classic_ecn = (offloads.segment_type & Offloads::kWithEcn) != 0;
  std::string segment;
  for (size_t offset = 0; offset < payload.size(); offset += step) {
    segment.assign(whole, 0, headers.back().end).append(payload, offset, step);
    fit_headers(segment, headers,
                {offset / step, offset, offset + step >= payload.size(), has_classic_ecn && offset > 0});
    sink(segment);
  }
  return true;
}

}  // namespace skein

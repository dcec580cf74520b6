#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

// The little that the edge needs to know of IPv4 and IPv6. A packet starts at its IP header.
namespace skein {

enum class IpVersion : uint8_t { k4 = 4, k6 = 6 };

struct IpAddress {
  IpVersion version = IpVersion::k4;
  std::array<uint8_t, 16> bytes{};  // IPv4 uses the first four.

  std::string text() const;
  auto operator<=>(const IpAddress&) const = default;  // NOLINT(modernize-use-nullptr)
};

struct IpSummary {
  IpAddress source, destination;
  uint8_t ttl = 0;
  uint8_t protocol = 0;                 // Past any extension headers.
  uint16_t src_port = 0, dst_port = 0;  // 0 without a TCP, UDP or SCTP header, as in a later fragment.
  // False for an ICMP error or a later fragment, which no router answers (RFC 1812, 4.3.2.7).
  bool may_be_answered = true;
  bool is_fragment = false;   // The first one too.
  bool may_be_cut = false;    // Into fragments, on its way: IPv4 without "don't fragment".
  uint8_t traffic_class = 0;  // Or type of service.
  uint32_t datagram_id = 0;   // Which its fragments share.
  uint32_t payload_at = 0;    // Past any options and extension headers.
};

// Requires that it lies within `bytes`.
template <typename Header>
Header header_at(std::string_view bytes, size_t at = 0) {
  Header header;
  std::memcpy(&header, bytes.data() + at, sizeof header);
  return header;
}

// The size that its header gives, of a packet that starts the last `in_frame` bytes of a frame. Empty if that
// cannot be its size.
std::optional<size_t> size_without_padding(std::string_view start, size_t in_frame);

// Empty if it is not an IP packet with a sound header. The other functions require that it is one.
std::optional<IpSummary> summarise(std::string_view packet);

IpVersion version_of(std::string_view packet);
void set_ttl(std::span<char> packet, uint8_t ttl);
// Sets ECN's "congestion experienced". False, with no change, if the sender does not understand it.
bool mark_congestion(std::span<char> packet);

// What `router` sends back when it drops `expired` for its TTL. It quotes as much as the standards allow.
std::string time_exceeded(std::string_view expired, const IpAddress& router, uint8_t ttl);
// The same when it drops a packet for being over `mtu`.
std::string too_big(std::string_view packet, const IpAddress& router, uint8_t ttl, size_t mtu);

// An IPv4 packet, or fragment, as fragments of at most `mtu` bytes (RFC 791, 3.2).
std::vector<std::string> cut_into_fragments(std::string_view packet, size_t mtu);

// RFC 1071. It is 0 over data that holds its own correct checksum. `earlier_sum` is that of other words.
uint16_t internet_checksum(std::string_view bytes, uint32_t earlier_sum = 0);

}  // namespace skein

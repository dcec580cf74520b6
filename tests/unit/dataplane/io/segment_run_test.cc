#include "dataplane/io/segment_run.hh"

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>

#include <functional>

#include "base/bytes.hh"
#include "dataplane/packet/ip_packet.hh"
#include "support/packets.hh"

namespace skein {
namespace {

using Change = std::function<void(iphdr&, tcphdr&)>;

// Sequence numbers wrap after the second byte.
std::string segment(
    uint32_t offset, std::string_view data, const Change& change = [](iphdr&, tcphdr&) {}) {
  auto ip = header_at<iphdr>(from_hex("4500000000074000400600000a0000010a000002"));
  auto tcp = header_at<tcphdr>(from_hex("03e807d000000000000000055010006400000000"));
  const auto tcp_bytes = static_cast<uint16_t>(sizeof tcp + data.size());
  ip.tot_len = htons(sizeof ip + tcp_bytes);
  tcp.th_seq = htonl(offset - 2);
  change(ip, tcp);
  ip.check = htons(internet_checksum(bytes_of(ip)));
  const std::string pseudo_header =
      std::string{bytes_of(ip).substr(12)} + from_hex("0006") + std::string{bytes_of(htons(tcp_bytes))};
  tcp.th_sum = htons(internet_checksum(pseudo_header + std::string{bytes_of(tcp)} + std::string{data}));
  return std::string{bytes_of(ip)} + std::string{bytes_of(tcp)} + std::string{data};
}

TEST(SegmentRun, JoinsUntilAShortSegment) {
  const std::string first = segment(0, "abcd"), last = segment(8, "ij"), next = segment(10, "kl");
  const std::string pushed = segment(4, "efgh", [](iphdr& ip, tcphdr& tcp) {
    ip.id = htons(8);
    tcp.th_flags |= TH_PUSH;
  });
  SegmentRun run{first};
  EXPECT_TRUE(run.extend(pushed));
  EXPECT_TRUE(run.extend(last));
  EXPECT_FALSE(run.extend(next));
  EXPECT_THAT(std::vector(run.payloads().begin(), run.payloads().end()),
              testing::ElementsAre("abcd", "efgh", "ij"));
  EXPECT_EQ(run.join_headers(), from_hex("4500003200074000400626bd0a0000010a000002"
                                         "03e807d0fffffffe000000055018006414270000"));
}

TEST(SegmentRun, LeavesAloneASegmentThatSaysAnythingElse) {
  const std::string first = segment(0, "abcd");
  std::string damaged = segment(4, "efgh");
  damaged.back() = 'x';
  for (const std::string& other : {
           segment(0, "abcd"),
           segment(5, "fghi"),
           segment(4, "efghi"),
           segment(4, ""),
           damaged,
           udp4(),
           udp6(),
           segment(4, "efgh", [](iphdr&ip, tcphdr&) { ip.tos = IPTOS_ECN_CE; }),
           segment(4, "efgh", [](iphdr&ip, tcphdr&) { --ip.ttl; }),
           segment(4, "efgh", [](iphdr&ip, tcphdr&) { ++ip.saddr; }),
           segment(4, "efgh", [](iphdr&, tcphdr&tcp) { ++tcp.th_sport; }),
           segment(4, "efgh", [](iphdr&, tcphdr&tcp) { ++tcp.th_ack; }),
           segment(4, "efgh", [](iphdr&, tcphdr&tcp) { ++tcp.th_win; }),
           segment(4, "efgh", [](iphdr&, tcphdr&tcp) { tcp.th_flags |= TH_FIN; }),
           // Accurate ECN counts in ECE, CWR and AE.
           segment(4, "efgh", [](iphdr&, tcphdr&tcp) { tcp.th_flags |= 0x40; }),
           segment(4, "efgh", [](iphdr&, tcphdr&tcp) { tcp.th_flags |= 0x80; }),
           segment(4, "efgh", [](iphdr&, tcphdr&tcp) { tcp.th_x2 = 1; }),
       }) {
    SegmentRun run{first};
    EXPECT_FALSE(run.extend(other)) << testing::PrintToString(other);
    EXPECT_EQ(run.size(), 1);
  }
}

TEST(SegmentRun, StartsOnlyWithPlainSoundData) {
  for (const Change& change : std::initializer_list<Change>{
           [](iphdr&ip, tcphdr&) { ip.frag_off = htons(IP_MF); },
           [](iphdr&ip, tcphdr&) { ip.protocol = IPPROTO_UDP; },
           [](iphdr&, tcphdr&tcp) { tcp.th_flags |= TH_URG; },
           [](iphdr&, tcphdr&tcp) {
             tcp.th_flags |= 0x80;
           },  // A router would cut CWR from all but the first.
           [](iphdr&, tcphdr&tcp) { tcp.th_off = 15; },
           [](iphdr&, tcphdr&tcp) { tcp.th_off = 4; },
           [](iphdr&, tcphdr&tcp) { tcp.th_sum = 1; },
       }) {
    const std::string first = segment(0, "abcd", change), second = segment(4, "efgh", change);
    EXPECT_FALSE(SegmentRun{first}.extend(second)) << testing::PrintToString(first);
  }
}

TEST(SegmentRun, HasABound) {
  std::vector<std::string> segments;
  for (uint32_t offset = 0; offset <= SegmentRun::kMostSegments; ++offset)
    segments.push_back(segment(offset, "a"));
  SegmentRun run{segments[0]};
  for (size_t next = 1; next < SegmentRun::kMostSegments; ++next) ASSERT_TRUE(run.extend(segments[next]));
  EXPECT_FALSE(run.extend(segments.back()));
}

}  // namespace
}  // namespace skein

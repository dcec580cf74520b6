#include "dataplane/packet/ip_packet.hh"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include "base/random.hh"
#include "support/packets.hh"

namespace skein {
namespace {

const IpAddress kRouter4{IpVersion::k4, {10, 128, 0, 1}};
const IpAddress kRouter6{IpVersion::k6, {0xfd, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0x80, 0, 1}};

TEST(IpPacket, ReadsBothVersions) {
  for (const std::string& packet : {udp4(), udp6()}) {
    const IpSummary summary = summarise(packet).value();
    EXPECT_EQ(summary.destination.text(), packet == udp4() ? "10.0.0.2" : "fd00::2");
    EXPECT_EQ(summary.ttl, 64);
    EXPECT_EQ(summary.protocol, IPPROTO_UDP);
    EXPECT_EQ(summary.src_port, 1000);
    EXPECT_EQ(summary.dst_port, 2000);
    EXPECT_TRUE(summary.may_be_answered);
  }
}

TEST(IpPacket, OnlyAFirstFragmentHasPorts) {
  std::string later4 = udp4();
  later4[7] = 1;
  EXPECT_FALSE(summarise(later4)) << "its checksum is wrong";
  set_ttl(later4, 64);
  std::string first6 = udp6();
  first6[6] = IPPROTO_FRAGMENT;
  first6.insert(40, from_hex("1100000100000007"));
  std::string later6 = first6;
  later6[43] = 8;

  EXPECT_EQ(summarise(first6).value().dst_port, 2000);
  for (const std::string& packet : {later4, later6}) {
    const IpSummary summary = summarise(packet).value();
    EXPECT_EQ(summary.protocol, IPPROTO_UDP);
    EXPECT_EQ(summary.dst_port, 0);
    EXPECT_FALSE(summary.may_be_answered);
  }
}

TEST(IpPacket, ANewTtlComesWithItsChecksum) {
  std::string packet = udp4();
  ASSERT_EQ(internet_checksum(packet.substr(0, 20)), 0);
  set_ttl(packet, 63);
  EXPECT_EQ(packet.substr(8, 4), from_hex("3f1167ca"));
  packet = udp6();
  set_ttl(packet, 9);
  EXPECT_EQ(summarise(packet).value().ttl, 9);
}

TEST(IpPacket, AChecksumOfAnyLengthIsThatOfRfc1071) {
  std::string bytes;
  uint32_t sum = 0;
  while (bytes.size() < 1500) {
    const uint32_t byte = bytes.size() < 200 ? 255 : bytes.size() * bytes.size() % 251;
    sum += bytes.size() % 2 == 0 ? byte << 8 : byte;
    sum = (sum & UINT16_MAX) + (sum >> 16);
    bytes.push_back(static_cast<char>(byte));
    ASSERT_EQ(internet_checksum(bytes), static_cast<uint16_t>(~sum)) << bytes.size();
  }
}

TEST(IpPacket, OnlyASenderThatUnderstandsEcnIsMarked) {
  std::string v4 = udp4();
  std::string v6 = udp6();
  EXPECT_FALSE(mark_congestion(v4) || mark_congestion(v6));
  EXPECT_EQ(v4 + v6, udp4() + udp6());
  v4[1] = 0x02;
  v6[1] = 0x20;
  EXPECT_TRUE(mark_congestion(v4) && mark_congestion(v6));
  EXPECT_EQ(v4[1], 0x03);
  EXPECT_EQ(v6[1], 0x30);
  EXPECT_EQ(internet_checksum(v4.substr(0, 20)), 0);
}

TEST(IpPacket, TimeExceededQuotesThePacketAndIsNeverAnswered) {
  const std::string answer4 = time_exceeded(udp4(), kRouter4, 255);
  EXPECT_EQ(answer4.substr(28), udp4());
  EXPECT_EQ(internet_checksum(answer4.substr(0, 20)), 0);
  EXPECT_EQ(internet_checksum(answer4.substr(20)), 0);
  EXPECT_EQ(summarise(answer4).value().destination.text(), "10.0.0.1");
  EXPECT_FALSE(summarise(answer4).value().may_be_answered);

  const std::string answer6 = time_exceeded(udp6(), kRouter6, 255);
  EXPECT_EQ(answer6.substr(48), udp6());
  EXPECT_EQ(internet_checksum(from_hex("0000003c0000003a") + answer6.substr(8)), 0);
  EXPECT_EQ(summarise(answer6).value().source, kRouter6);
  EXPECT_FALSE(summarise(answer6).value().may_be_answered);

  EXPECT_EQ(time_exceeded(udp4() + std::string(1400, 'x'), kRouter4, 255).size(), 576);
  EXPECT_EQ(time_exceeded(udp6() + std::string(1400, 'x'), kRouter6, 255).size(), 1280);
}

TEST(IpPacket, TooBigGivesTheMtu) {
  const std::string answer4 = too_big(udp4(), kRouter4, 255, 1300);
  EXPECT_EQ(answer4.substr(20, 2) + answer4.substr(24), from_hex("030400000514") + udp4());
  EXPECT_EQ(internet_checksum(answer4.substr(20)), 0);
  const std::string answer6 = too_big(udp6(), kRouter6, 255, 1300);
  EXPECT_EQ(answer6.substr(40, 2) + answer6.substr(44), from_hex("020000000514") + udp6());
}

TEST(IpPacket, LaterFragmentsKeepOnlyTheOptionsThatAreToBeCopied) {
  const std::string record_route = from_hex("07030400"), router_alert = from_hex("94040000");
  std::string packet = udp4().substr(0, 20) + router_alert + record_route + std::string(20, 'x');
  packet[0] = 0x47;
  packet[7] = 5;  // It is itself the last fragment of a datagram, from byte 40.
  const std::vector<std::string> fragments = cut_into_fragments(packet, 28 + 15);
  ASSERT_EQ(fragments.size(), 3);
  EXPECT_EQ(fragments[0].substr(20), router_alert + record_route + std::string(8, 'x'));
  EXPECT_EQ(fragments[2].substr(20), router_alert + from_hex("01010100") + std::string(4, 'x'));
  std::string lengths_and_offsets;
  for (const std::string& fragment : fragments) {
    lengths_and_offsets += fragment.substr(2, 2) + fragment.substr(6, 2);
    EXPECT_EQ(internet_checksum(fragment.substr(0, 28)), 0);
    EXPECT_TRUE(summarise(fragment).value().is_fragment);
  }
  EXPECT_EQ(lengths_and_offsets, from_hex("002420050024200600200007"));
}

// Applications have raw sockets, so a frame can hold anything.
TEST(IpPacket, AMangledPacketIsRefusedOrHandledWithinItsBounds) {
  Random random{1};
  for (int trial = 0; trial < 20'000; ++trial) {
    std::string text = trial % 2 == 0 ? udp4() : udp6();
    for (int change = 0; change < 3; ++change)
      text[random.below(text.size())] = static_cast<char>(random.below(8) * random.below(37));
    std::vector<char> packet(text.begin(), text.end() - random.below(text.size()));
    const std::string_view bytes{packet.data(), packet.size()};
    if (!summarise(bytes)) continue;
    mark_congestion(packet);
    set_ttl(packet, 7);
    ASSERT_EQ(summarise(bytes).value().ttl, 7);
    const IpAddress& router = version_of(bytes) == IpVersion::k4 ? kRouter4 : kRouter6;
    ASSERT_EQ(summarise(time_exceeded(bytes, router, 255)).value().destination,
              summarise(bytes).value().source);
    if (!summarise(bytes).value().may_be_cut) continue;
    for (const std::string& fragment : cut_into_fragments(bytes, 68)) ASSERT_LE(fragment.size(), 68);
  }
}

}  // namespace
}  // namespace skein

#include "dataplane/io/wire_frames.hh"

#include <gtest/gtest.h>

#include "base/random.hh"
#include "dataplane/packet/ip_packet.hh"
#include "support/packets.hh"

namespace skein {
namespace {

std::vector<std::string> frames_on_wire(std::string frame, const Offloads& offloads) {
  std::vector<std::string> frames;
  const bool is_done = put_on_wire(frame, offloads, [&](std::string_view one) { frames.emplace_back(one); });
  EXPECT_EQ(is_done, !frames.empty());
  return frames;
}

// Ten bytes of TCP with CWR, PSH and FIN, in IPv4, in GRE with a checksum, in IPv4.
constexpr size_t kOuterAt = 14, kGreAt = 34, kInnerAt = 42, kTcpAt = 62, kDataAt = 82;
constexpr Offloads kInFours{Offloads::kNeedsChecksum, Offloads::kTcp4, kDataAt, 4, kTcpAt, 16};
std::string tcp_in_gre() {
  return from_hex(
             "0200000000010200000000020800"
             "4500004e00070000402f00000a0000010a000002"
             "8000080000000000"
             "450000320009400040060000c0a80501c0a80502"
             "03e807d0fffffffe000000015099010000000000") +
         "0123456789";
}

TEST(WireFrames, EachSegmentInATunnelHasSoundHeaders) {
  const std::vector<std::string> frames = frames_on_wire(tcp_in_gre(), kInFours);
  ASSERT_EQ(frames.size(), 3U);
  std::string data, numbers, flags;
  for (const std::string_view frame : frames) {
    for (const size_t ip : {kOuterAt, kInnerAt}) {
      EXPECT_TRUE(summarise(frame.substr(ip)));
      EXPECT_EQ(size_without_padding(frame.substr(ip), 1500), frame.size() - ip);
    }
    EXPECT_EQ(internet_checksum(frame.substr(kGreAt)), 0);
    // The addresses are just before the TCP header.
    EXPECT_EQ(internet_checksum(frame.substr(kTcpAt - 8), static_cast<uint32_t>(6 + frame.size() - kTcpAt)),
              0);
    data += frame.substr(kDataAt);
    numbers += frame.substr(kTcpAt + 4, 4);
    flags += frame[kTcpAt + 13];
  }
  EXPECT_EQ(data, "0123456789");
  EXPECT_EQ(numbers, from_hex("fffffffe0000000200000006"));
  EXPECT_EQ(flags, from_hex("909099"));
}

TEST(WireFrames, OnlyClassicEcnKeepsCwrToTheFirstSegment) {
  const auto ecn_bits = [](uint8_t segment_type) {
    std::string whole = tcp_in_gre(), bits;
    whole.replace(kTcpAt + 12, 2, from_hex("51d0"));  // AE, CWR and ECE.
    Offloads offloads = kInFours;
    offloads.segment_type = segment_type;
    for (const std::string& frame : frames_on_wire(whole, offloads)) bits += frame.substr(kTcpAt + 12, 2);
    return bits;
  };
  EXPECT_EQ(ecn_bits(Offloads::kTcp4), from_hex("51d051d051d0"));
  EXPECT_EQ(ecn_bits(Offloads::kTcp4 | Offloads::kWithEcn), from_hex("51d051505150"));
}

// RFC 3720, B.4, has the CRC of 32 zeros.
TEST(WireFrames, SctpGetsItsCrc) {
  const Offloads offloads{.flags = Offloads::kNeedsChecksum, .checksum_start = 2, .checksum_offset = 8};
  EXPECT_EQ(frames_on_wire("ab" + std::string(32, '\0'), offloads).at(0).substr(10, 4), from_hex("aa36918a"));
}

TEST(WireFrames, ADamagedFrameIsCutOrRefusedWhole) {
  for (uint64_t seed = 0; seed < 20'000; ++seed) {
    std::string frame = tcp_in_gre();
    const uint64_t draw = mix(seed);
    frame[draw % kDataAt] = static_cast<char>(draw >> 16);
    Offloads offloads = kInFours;
    if (seed % 4 == 0) offloads.checksum_start = static_cast<uint8_t>(draw >> 24);
    if (seed % 16 == 1) frame.resize((draw >> 32) % frame.size());
    for (const std::string& segment : frames_on_wire(frame, offloads))
      EXPECT_LE(segment.size(), frame.size());
  }
}

}  // namespace
}  // namespace skein

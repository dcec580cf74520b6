#include "dataplane/io/next_hop.hh"

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

namespace skein {
namespace {

std::string frame_of(const std::string& hex) { return boost::algorithm::unhex(hex); }

// Scapy made the questions, and the answers that are expected.
std::string arp_request() {
  return frame_of("ffffffffffff02000a0000010806000108000604000102000a0000010a0000010000000000000afffffe");
}
std::string solicitation() {
  return frame_of(
      "3333ff00000102000a00000186dd6000000000203afffd000000000000000000000000000001ff0200000000"
      "000000000001ff0000018700721900000000fe800000000000000000000000000001010102000a000001");
}

TEST(NextHop, AnswersArp) {
  EXPECT_EQ(next_hops_answer(arp_request()),
            frame_of("02000a000001020000000002080600010800060400020200000000020afffffe02000a0000010a000001"));
}

TEST(NextHop, AnswersASolicitation) {
  EXPECT_EQ(
      next_hops_answer(solicitation()),
      frame_of("02000a00000102000000000286dd6000000000203afffe800000000000000000000000000001fd0000000000"
               "000000000000000000018800999be0000000fe8000000000000000000000000000010201020000000002"));
}

TEST(NextHop, AnswersOnlyASolicitationThatIsAddressedToIt) {
  const auto answer_if_sent_to = [](const std::string& address, const std::string& checksum) {
    constexpr size_t kDestination = 38, kChecksum = 56;
    return next_hops_answer(solicitation()
                                .replace(kDestination, 16, frame_of(address))
                                .replace(kChecksum, 2, frame_of(checksum)));
  };
  EXPECT_NE(answer_if_sent_to("fe800000000000000000000000000001", "719d"), "");
  EXPECT_EQ(answer_if_sent_to("fd000000000000000000000000000002", "731c"), "");
}

TEST(NextHop, DoesNotAnswerAQuestionThatIsCutShort) {
  for (const std::string& whole : {arp_request(), solicitation()}) {
    for (size_t size = 0; size < whole.size(); ++size)
      EXPECT_EQ(next_hops_answer(whole.substr(0, size)), "") << size;
  }
}

TEST(NextHop, DoesNotAnswerADamagedOrForwardedSolicitation) {
  constexpr size_t kPayloadLength = 18;  // The first field that is checked.
  for (size_t at = kPayloadLength + 1; at < solicitation().size(); ++at) {
    std::string frame = solicitation();
    frame[at] ^= 1;
    EXPECT_EQ(next_hops_answer(frame), "") << at;
  }
}

}  // namespace
}  // namespace skein

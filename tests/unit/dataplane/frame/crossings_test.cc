#include "dataplane/frame/crossings.hh"

#include <gtest/gtest.h>

#include <algorithm>
#include <tuple>

#include "base/random.hh"
#include "dataplane/frame/frame.hh"
#include "dataplane/frame/peers.hh"
#include "model/scenario/load.hh"

namespace skein {
namespace {

std::vector<Crossing> random_batch(Random& random, size_t count, int spread_bits) {
  const auto draw = [&](int most) { return random.bits() >> (64 - std::min(most, spread_bits)); };
  std::vector<Crossing> batch(count);
  for (Crossing& crossing : batch) {
    crossing.time = run_time(static_cast<int64_t>((uint64_t{1} << 46) + draw(46)));
    crossing.born = crossing.time - Nanos{draw(46)};
    crossing.flow = static_cast<uint32_t>(draw(32));
    crossing.entry_point = static_cast<uint32_t>(draw(24));
    crossing.hops = static_cast<uint32_t>(draw(8));
    crossing.word = static_cast<uint32_t>(draw(32));
  }
  return batch;
}

std::vector<Crossing> sorted(std::vector<Crossing> batch) {
  std::ranges::sort(batch, {}, [](const Crossing& one) {
    return std::tuple{one.time, one.born, one.flow, uint32_t{one.entry_point}, uint32_t{one.hops}, one.word};
  });
  return batch;
}

TEST(Crossings, AnEntryPointIsSentOnceForAllThatShareIt) {
  std::vector<Crossing> batch(8000);
  for (size_t at = 0; at < batch.size(); ++at) batch[at].entry_point = static_cast<uint32_t>(at % 10 * 1000);
  std::string message;
  encode_crossings(batch, message);
  EXPECT_LT(message.size(), batch.size() / 8 + 100);
}

TEST(Crossings, ComeBackAsTheyWereSent) {
  Random random{1};
  for (const size_t count : {size_t{0}, size_t{1}, size_t{77}, kMaxBatch}) {
    for (const int spread_bits : {1, 7, 23, 64}) {
      const std::vector<Crossing> batch = random_batch(random, count, spread_bits);
      std::string message;
      const FrameMarks marks{run_time(42), run_time(7)};
      begin_frame(batch, message);
      seal_frame(marks, message);
      EXPECT_LE(message.size(), kFullFrame);

      PackedCrossings decoded;
      std::string_view rest = message;
      EXPECT_EQ(open_frame(rest, decoded), marks);
      EXPECT_EQ(rest, "");
      EXPECT_EQ(sorted(decoded.unpack()), sorted(batch));
    }
  }
}

TEST(Crossings, AreShortOnlyIfNothingIsLost) {
  Random random{3};
  std::vector<Crossing> fitting;
  std::vector<ShortCrossing> short_ones;
  const auto draw = [&](uint32_t most_bits) { return random.bits() >> (63 - random.below(most_bits)); };
  for (int round = 0; round < 20'000; ++round) {
    const RunTime time = run_time(static_cast<int64_t>(draw(48))), born = time - Nanos{draw(40)};
    const auto flow = static_cast<uint32_t>(draw(32)), entry_point = static_cast<uint32_t>(draw(24));
    const auto hops = static_cast<uint8_t>(draw(8));
    const uint32_t word = static_cast<uint32_t>(draw(10));
    const Crossing whole{time, born, flow, entry_point, hops, word};
    const ShortCrossing made{time, born, flow, entry_point, hops, word};
    ASSERT_EQ(ShortCrossing::fits(time, born, flow, entry_point, hops, word), made.whole() == whole);
    if (made.whole() == whole) fitting.push_back(whole), short_ones.push_back(made);
  }
  ASSERT_GT(fitting.size(), 1000U);
  std::string from_whole, from_short;
  encode_crossings(fitting, from_whole);
  encode_crossings(short_ones, from_short);
  EXPECT_TRUE(from_whole == from_short);
}

// Under AddressSanitizer this also shows that no message makes a decoder read out of bounds.
TEST(Crossings, DamagedMessagesAreRefusedOrReadWithinBounds) {
  const Network network{scenario_from_toml(R"(
    shells = [{name = "s", altitude = "550 km", inclination = 53, planes = 2, per_plane = 2}]
    endpoints = [{name = "a", lat = 0, lon = 0}])")};
  RealPacket packet{.entry = {.from = NodeId{4}, .to = NodeId{4}, .bytes = 60}, .node = NodeId{1}};
  Random random{2};
  for (int round = 0; round < 20'000; ++round) {
    std::string batch;
    std::string real;
    begin_frame(random_batch(random, 5, 20), batch);
    append_real(packet, Bound::kForRouter, real);
    PackedCrossings crossings;
    RealPacket decoded;
    const auto open = [&](std::string_view frame) { return open_frame(frame, crossings); };
    const auto take = [&](std::string_view frame) { return take_real(frame, network, decoded); };
    ASSERT_EQ(take(real), Bound::kForRouter);
    ASSERT_FALSE(open(batch.substr(0, random.below(batch.size()))));
    ASSERT_FALSE(take(real.substr(0, random.below(real.size()))));

    batch[random.below(batch.size())] = static_cast<char>(random.bits());
    real[random.below(real.size())] = static_cast<char>(random.bits());
    if (open(batch)) {
      ASSERT_EQ(crossings.unpack().size(), crossings.size());
    }
    if (take(real)) {
      ASSERT_TRUE(network.is_router(decoded.node));
      ASSERT_LE(decoded.entry.bytes, 60);
    }
  }
}

}  // namespace
}  // namespace skein

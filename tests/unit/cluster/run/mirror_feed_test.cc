#include "cluster/run/mirror_feed.hh"

#include <gmock/gmock.h>

#include "cluster/mesh/test_run.hh"
#include "cluster/protocol/peer_protocol.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// Host 1 holds host 0's mirror, and takes nothing until it is woken.
class SlowHolder : public testing::Test {
 protected:
  static constexpr HostId kHolder{1};

  SlowHolder() {
    run_.connect();
    run_.start();
    run_.hosts[1].jammed = true;
  }

  void send(MirrorFeed& feed, size_t megabytes) {
    for (size_t block = 0; block < megabytes; ++block) {
      const std::string bytes(1 << 20, static_cast<char>(block));
      feed.send(kHolder, bytes);
      sent_ += bytes;
    }
  }

  void wake() {
    run_.hosts[1].jammed = false;
    run_.hosts[1].jammed.notify_all();
  }

  std::string mirror_at_the_end() {
    wake();
    run_.everywhere([&](size_t host) { run_.meshes[host]->leave(patiently()); });
    EXPECT_EQ(run_.hosts[0].notes("left", 1).size(), 1);
    std::string mirror;
    for (const std::string& message : run_.hosts[1].notes("records", 0))
      mirror += std::get<PartBytes>(decode_peer_message(message)).bytes;
    return mirror;
  }

  TestRun run_{2, {.timeout = {1h}}};
  std::string sent_;
};

TEST_F(SlowHolder, KeepsTheWriterFromNothingAndGetsAllLater) {
  MirrorFeed feed{*run_.meshes[0], false};
  send(feed, 160);
  EXPECT_TRUE(mirror_at_the_end() == sent_);
}

TEST_F(SlowHolder, IsLeftWithAShortMirrorOnceItIsTooFarBehind) {
  MirrorFeed feed{*run_.meshes[0], false, {.most_behind = 4 << 20}};
  send(feed, 100);
  wake();
  send(feed, 1);
  const std::string mirror = mirror_at_the_end();
  EXPECT_LT(mirror.size(), sent_.size());
  EXPECT_TRUE(sent_.starts_with(mirror));
}

TEST_F(SlowHolder, GetsNoOutputOnceItIsGivenUp) {
  MirrorFeed feed{*run_.meshes[0], false, {.most_behind = 4 << 20}};
  send(feed, 100);
  EXPECT_EQ(feed.send_output(kHolder, "after a gap", {}), std::nullopt);
  EXPECT_TRUE(sent_.starts_with(mirror_at_the_end()));  // It throws at any message but PartBytes.
}

TEST_F(SlowHolder, IsWaitedForOffline) {
  MirrorFeed feed{*run_.meshes[0], true, {.most_behind = 4 << 20, .patience = 1h}};
  auto sending = std::async(std::launch::async, [&] { send(feed, 100); });
  EXPECT_EQ(sending.wait_for(100ms), std::future_status::timeout);
  wake();
  sending.get();
  EXPECT_TRUE(mirror_at_the_end() == sent_);
}

TEST_F(SlowHolder, IsNotWaitedForEverAtTheEnd) {
  MirrorFeed feed{*run_.meshes[0], false, {.patience = 10ms}};
  send(feed, 100);
  feed.catch_up();
  EXPECT_EQ(run_.meshes[0]->records_waiting(kHolder), 0);
  EXPECT_TRUE(sent_.starts_with(mirror_at_the_end()));
}

}  // namespace
}  // namespace skein

#include <gmock/gmock.h>

#include "cluster/mesh/heartbeat_handler.hh"
#include "cluster/mesh/test_run.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

// Plays one host of two by hand, as if on another machine whose clock is an hour ahead.
class Impostor {
 public:
  static constexpr Nanos kAhead = 1h;

  explicit Impostor(const TestRun& run) {
    for (uint8_t stream = 0; stream < kStreamCount; ++stream) {
      streams_.push_back(dial(run.lab().credentials(1), run.lab().cluster.hosts[0],
                              {Service::kMesh, "test", stream}, patiently()));
    }
  }

  // Answers one heartbeat, as a host that follows the other's clock with this error.
  void beat(Nanos error) {
    Connection& beats = stream(Stream::kHeartbeats);
    const Nanos sent = decode_heartbeat(beats.receive(patiently())).sent;
    const Nanos now = own_time() + kAhead;
    beats.send(encode(Heartbeat{1, now, Trip{sent, now}, true, error - kAhead}), patiently());
  }

  Connection& stream(Stream kind) { return *streams_[index_of(kind)]; }

 private:
  std::vector<std::shared_ptr<Connection>> streams_;
};

class WithAnImpostor : public testing::Test {
 protected:
  void SetUp() override {
    auto connected = std::async(std::launch::async, [this] { mesh_.connect(patiently()); });
    while (connected.wait_for(0s) != std::future_status::ready) impostor_.beat(0s);
    connected.get();
  }

  TestRun run_{2};
  Mesh& mesh_ = run_.create(0);
  Impostor impostor_{run_};
};

TEST_F(WithAnImpostor, SilenceCutsAPeerAfterItsLastMessage) {
  const Nanos before = own_time();
  impostor_.beat(0s);
  impostor_.stream(Stream::kMessages).send("records", patiently());
  ASSERT_TRUE(run_.hosts[0].comes_to_see("lost", 1));
  EXPECT_GE(own_time() - before, kHostSilence);
  EXPECT_THAT(run_.hosts[0].notes("lost", 1), ElementsAre(HasSubstr("silent for 2 s")));
  EXPECT_THAT(run_.hosts[0].notes("message", 1), ElementsAre("records"));
  EXPECT_THAT([&] { impostor_.stream(Stream::kFrames).receive(patiently()); },
              testing::ThrowsMessage<WireError>(HasSubstr("closed")));
}

TEST_F(WithAnImpostor, AnUnansweredGoodbyeIsALoss) {
  mesh_.leave(after(20ms));
  EXPECT_THAT(run_.hosts[0].notes("lost", 1), ElementsAre(HasSubstr("goodbye")));
}

TEST_F(WithAnImpostor, TheErrorBoundCoversAPeerThatIsOff) {
  EXPECT_TRUE(eventually([&] {
    impostor_.beat(-3s);
    const Nanos bound = mesh_.clock().error_bound();
    return bound >= 3s && bound < 4s;
  }));
}

TEST_F(WithAnImpostor, ProbesKeepAPeerWhoseHeartbeatsAreHeldUp) {
  for (const Deadline end = after(kHostSilence + 700ms); after(0s) < end;
       std::this_thread::sleep_for(100ms)) {
    dial(run_.lab().credentials(1), run_.lab().cluster.hosts[0],
         {Service::kMesh, "test", 0, MeshCall::kProbe}, patiently());
  }
  EXPECT_FALSE(mesh_.is_lost(HostId{1}));
  EXPECT_TRUE(run_.hosts[0].comes_to_see("lost", 1));
}

}  // namespace
}  // namespace skein

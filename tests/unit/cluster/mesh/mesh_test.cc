#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "cluster/mesh/stalling_proxy.hh"
#include "cluster/mesh/test_run.hh"
#include "dataplane/frame/frame.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr HostId kFirst{0};
constexpr HostId kSecond{1};

TEST(Mesh, OneHostNeedsNoNetwork) {
  TestRun run{1};
  run.connect();
  run.start();
  Mesh& mesh = *run.meshes[0];
  mesh.set_zero(mesh.shared_time());
  EXPECT_GE(mesh.clock().now(), run_time(0));
  EXPECT_FALSE(mesh.send(kFirst, "to itself"));
  mesh.leave(patiently());
  EXPECT_FALSE(mesh.was_paused());
}

class EitherPace : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Mesh, EitherPace, testing::Bool());

TEST_P(EitherPace, EveryStreamArrivesInOrderBeforeTheGoodbyeEnds) {
  constexpr unsigned kHosts = 4;
  TestRun run{kHosts, {.offline = GetParam(), .detours = !GetParam()}};
  run.connect();
  run.start();
  std::vector<std::string> sent;
  for (size_t size = 1; size < kFullFrame; size *= 3) sent.emplace_back(size, static_cast<char>(size));
  const auto for_each_pair = [&](const std::function<void(unsigned, unsigned)>& act) {
    for (unsigned pair = 0; pair < kHosts * kHosts; ++pair) {
      if (pair / kHosts != pair % kHosts) act(pair / kHosts, pair % kHosts);
    }
  };

  for_each_pair([&](unsigned from, unsigned to) {
    for (const std::string& text : sent) run.hosts[from].make_frame(to, text);
  });
  for_each_pair([&](unsigned from, unsigned to) {
    ASSERT_TRUE(run.hosts[to].comes_to_see("frame", from, sent.size()));
  });
  for_each_pair([&](unsigned from, unsigned to) {
    for (const std::string& text : sent) {
      ASSERT_TRUE(run.meshes[from]->send(static_cast<HostId>(to), text));
      run.meshes[from]->send_records(static_cast<HostId>(to), text);
    }
  });
  run.everywhere([&](size_t host) { run.meshes[host]->leave(patiently()); });

  for_each_pair([&](unsigned from, unsigned to) {
    for (const char* kind : {"frame", "message", "records"})
      EXPECT_TRUE(run.hosts[to].notes(kind, from) == sent) << kind;
    EXPECT_EQ(run.hosts[to].notes("left", from).size(), 1);
    EXPECT_THAT(run.hosts[to].notes("lost", from), IsEmpty());
  });
}

TEST(Mesh, PacketsWaitForAnEngineThatStartsLater) {
  TestRun run{2};
  run.connect();
  run.meshes[0]->start(run.hosts[0]);
  run.hosts[0].make_frame(1, "batch");
  std::this_thread::sleep_for(30ms);
  run.meshes[1]->start(run.hosts[1]);
  EXPECT_TRUE(run.hosts[1].comes_to_see("frame", 0));
}

TEST(Mesh, AJammedFrameStreamHoldsUpNothingElse) {
  TestRun run{2};
  run.connect();
  run.hosts[1].jammed = true;
  for (int batch = 0; batch < 30; ++batch) run.hosts[0].make_frame(1, std::string(kFullFrame, 's'));
  run.start();
  std::this_thread::sleep_for(100ms);

  run.meshes[0]->send(kSecond, "well");
  EXPECT_TRUE(run.hosts[1].comes_to_see("message", 0));
  run.hosts[1].jammed = false;
  run.hosts[1].jammed.notify_all();
  EXPECT_TRUE(run.hosts[1].comes_to_see("frame", 0, 30));
}

TEST(Mesh, PacketsGoRoundAStalledPairAndArriveOnce) {
  TestRun run{3, {.detours = true, .timeout = {1h}}};
  StallingProxy proxy{run.lab().cluster.hosts[0]};
  run.port_from_second_to_first = proxy.port();
  run.connect();
  run.start();

  proxy.stalled = true;
  std::vector<std::string> sent;  // More than the kernel will buffer.
  for (char mark = 0; mark < 100; ++mark) {
    run.hosts[0].make_frame(1, sent.emplace_back(100'000, mark));
    ASSERT_TRUE(run.hosts[1].comes_to_see("frame", 0, sent.size()));
  }
  proxy.stalled = false;
  run.everywhere([&](size_t host) { run.meshes[host]->leave(patiently()); });

  EXPECT_TRUE(run.hosts[1].notes("frame", 0) == sent);
  EXPECT_THAT(run.hosts[2].notes("frame", 0), IsEmpty());
  EXPECT_EQ(run.hosts[1].notes("left", 0).size(), 1);
}

TEST(Mesh, MessagesForAStalledPeerNeitherWaitNorAreDropped) {
  TestRun run{2, {.timeout = {1h}}};
  StallingProxy proxy{run.lab().cluster.hosts[0]};
  run.port_from_second_to_first = proxy.port();
  run.connect();

  proxy.stalled = true;
  const std::string message(60'000, 'm');
  for (size_t sent = 0; sent < 3000; ++sent) ASSERT_TRUE(run.meshes[0]->send(kSecond, message));
  EXPECT_FALSE(run.meshes[0]->is_lost(kSecond));
  proxy.stalled = false;
  EXPECT_TRUE(run.hosts[1].comes_to_see("message", 0, 3000));
}

TEST(Mesh, RecordsThatWaitHoldUpNoMessageAndArriveBeforeTheGoodbyeEnds) {
  TestRun run{2, {.timeout = {1h}}};
  run.connect();
  run.hosts[1].jammed = true;
  for (int block = 0; block < 100; ++block) run.meshes[0]->send_records(kSecond, std::string(1 << 20, 'r'));
  run.meshes[0]->send(kSecond, "well");
  EXPECT_TRUE(run.hosts[1].comes_to_see("message", 0));
  EXPECT_GT(run.meshes[0]->records_waiting(kSecond), 0);

  run.hosts[1].jammed = false;
  run.hosts[1].jammed.notify_all();
  run.start();
  run.everywhere([&](size_t host) { run.meshes[host]->leave(patiently()); });
  EXPECT_EQ(run.hosts[1].notes("records", 0).size(), 100);
}

TEST(Mesh, AControlConnectionThatPassesNothingIsCutThoughHeartbeatsPass) {
  TestRun run{2, {.timeout = {10s}}};
  run.connect();
  run.hosts[1].jammed = true;
  run.meshes[0]->send(kSecond, "jam");
  for (int block = 0; block < 100; ++block) run.meshes[0]->send(kSecond, std::string(1 << 20, 'm'));
  EXPECT_TRUE(run.hosts[0].comes_to_see("lost", 1));
  run.hosts[1].jammed = false;
  run.hosts[1].jammed.notify_all();
}

int option_of(int socket, int level, int name) {
  int value = 0;
  socklen_t size = sizeof value;
  return ::getsockopt(socket, level, name, &value, &size) == 0 ? value : 0;
}

std::vector<int> connected_sockets() {
  std::vector<int> sockets;
  for (const auto& entry : std::filesystem::directory_iterator{"/proc/self/fd"}) {
    const int socket = std::stoi(entry.path().filename());
    if (option_of(socket, IPPROTO_TCP, TCP_NODELAY) != 0) sockets.push_back(socket);
  }
  return sockets;
}

// The kernel would count a stall of both hosts, and knows nothing of host_timeout.
TEST(Mesh, TheKernelGivesUpNoStream) {
  TestRun run{2};
  run.connect();
  const std::vector<int> streams = connected_sockets();
  for (const int socket : streams) {
    EXPECT_EQ(option_of(socket, IPPROTO_TCP, TCP_USER_TIMEOUT), 0);
    EXPECT_EQ(option_of(socket, SOL_SOCKET, SO_KEEPALIVE), 0);
  }
  EXPECT_GE(streams.size(), 8);
}

TEST(Mesh, StreamsThatAreResetOnLoopbackGetNewSockets) {
  TestRun run{2, {.timeout = {1h}}};
  run.connect();
  const sockaddr nobody{.sa_family = AF_UNSPEC};
  // ThreadSanitizer takes libc's connect() for the making of a new descriptor.
  const auto reset = [&](int socket) { return ::syscall(SYS_connect, socket, &nobody, sizeof nobody) == 0; };
  ASSERT_GE(std::ranges::count_if(connected_sockets(), reset), 8);
  run.meshes[0]->send(kSecond, "well");
  run.meshes[1]->send_records(kFirst, "too");
  EXPECT_TRUE(run.hosts[1].comes_to_see("message", 0));
  EXPECT_TRUE(run.hosts[0].comes_to_see("records", 1));
}

TEST(Mesh, AHostPassesCallsOnOnlyBetweenHostsOfItsCluster) {
  const TestRun run{3};
  const std::vector<HostSpec>& hosts = run.lab().cluster.hosts;
  const auto refusal = [&](const Credentials& caller, const HostSpec& onward) -> std::string {
    try {
      dial_through(caller, hosts[1], onward, {.service = Service::kMesh}, patiently());
      return {};
    } catch (const Refused& error) {
      return error.what();
    }
  };
  EXPECT_THAT(refusal(run.lab().credentials(0), hosts[2]), testing::HasSubstr("no such run"));
  EXPECT_THAT(refusal(run.lab().credentials(0), {.name = "h9"}), testing::HasSubstr("only between hosts"));
  EXPECT_THAT(refusal({run.lab().cluster.credentials, kClientName}, hosts[2]),
              testing::HasSubstr("only between hosts"));
}

TEST(Mesh, HostsOnOneKernelShareAnExactClock) {
  TestRun run{3};
  run.connect();
  const Nanos zero = run.meshes[2]->shared_time();
  for (const auto& mesh : run.meshes) mesh->set_zero(zero);
  run.kill(0);
  ASSERT_TRUE(run.hosts[2].comes_to_see("lost", 0));
  std::this_thread::sleep_for(60ms);
  RunTime last = run_time(0);
  for (int reading = 0; reading < 1000; ++reading) {
    const RunClock& clock = run.meshes[1 + reading % 2]->clock();
    const RunTime now = clock.now();
    ASSERT_GE(now, std::exchange(last, now));
    ASSERT_EQ(clock.error_bound(), 0ns);
  }
}

TEST(Mesh, AHostThatLeavesEarlyIsNotLost) {
  TestRun run{3};
  run.connect();
  run.meshes[0]->broadcast("last words");
  run.meshes[0]->leave(patiently());
  run.kill(0);
  ASSERT_TRUE(run.hosts[1].comes_to_see("left", 0));
  EXPECT_THAT(run.hosts[1].notes("message", 0), ElementsAre("last words"));
  EXPECT_FALSE(run.meshes[1]->is_lost(kFirst));
  EXPECT_FALSE(run.meshes[1]->send(kFirst, "too late"));
  run.meshes[2]->broadcast("still here");
  EXPECT_TRUE(run.hosts[1].comes_to_see("message", 2));
}

TEST(Mesh, ADeadHostIsLostOnceByEveryOther) {
  TestRun run{3};
  run.connect();
  run.kill(1);
  for (const unsigned host : {0, 2}) {
    ASSERT_TRUE(run.hosts[host].comes_to_see("lost", 1));
    EXPECT_FALSE(run.meshes[host]->send(kSecond, "packet"));
  }
  run.meshes[0]->leave(patiently());
  EXPECT_EQ(run.hosts[0].notes("lost", 1).size(), 1);
  EXPECT_EQ(run.hosts[0].notes("left", 2).size(), 1);
}

TEST(Mesh, AMalformedPacketCutsOnlyThatPair) {
  TestRun run{3};
  run.connect();
  run.start();
  run.hosts[1].make_frame(0, "malformed");
  ASSERT_TRUE(run.hosts[0].comes_to_see("lost", 1) && run.hosts[1].comes_to_see("lost", 0));
  EXPECT_THAT(run.hosts[0].notes("lost", 1), ElementsAre(HasSubstr("malformed")));
  EXPECT_FALSE(run.meshes[2]->is_lost(kFirst) || run.meshes[2]->is_lost(kSecond));
}

TEST(Mesh, ConnectNamesAHostThatNeverComes) {
  for (const size_t present : {0, 1}) {
    TestRun run{2};
    const std::string missing = present == 0 ? "host h1" : "host h0";
    EXPECT_THAT([&] { run.create(present).connect(after(100ms)); },
                ThrowsMessage<WireError>(HasSubstr(missing)));
    run.meshes[present]->leave(patiently());
  }
}

TEST(Mesh, AClientOrASecondHostOfTheSameNameIsRefused) {
  TestRun run{2};
  run.connect();
  const Cluster& cluster = run.lab().cluster;
  for (const std::string_view name : {kClientName, std::string_view{"h1"}}) {
    EXPECT_THROW(dial({cluster.credentials, name}, cluster[kFirst], {Service::kMesh, "test"}, patiently()),
                 Refused);
  }
  EXPECT_FALSE(run.meshes[0]->is_lost(kSecond));
}

}  // namespace
}  // namespace skein

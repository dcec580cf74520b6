#include "apps/sandbox/sandbox.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <csignal>
#include <thread>

#include "apps/sandbox/steering.hh"
#include "base/files.hh"
#include "support/sandbox_helper.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

class SandboxTest : public testing::Test {
 protected:
  SandboxProcess launch(std::vector<std::string> command, uint32_t station = 0) {
    return sandbox_->launch({station, std::move(command), {"PATH=/usr/bin:/bin", "WORD=\xff"}, "/tmp"},
                            nothing_.get(), output_.get(), output_.get());
  }
  SandboxProcess shell(const std::string& script, uint32_t station = 0) {
    return launch({"sh", "-c", script}, station);
  }
  std::string output() const { return read_file(fmt::format("/proc/self/fd/{}", output_.get())); }
  void wait_for_output(std::string_view text) const {
    while (output().find(text) == std::string::npos) std::this_thread::sleep_for(1ms);
  }

  FileDescriptor nothing_{open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null"};
  FileDescriptor output_{memfd_create("output", MFD_CLOEXEC), "make a file"};
  std::unique_ptr<Sandbox> sandbox_ = std::make_unique<Sandbox>(
      SandboxSpec{.stations = {{"alpha", "10.0.0.1", "fd00::1"}, {"beta", "10.0.0.2", "fd00::2"}},
                  .hosts_file = "10.0.0.1 alpha\n10.0.0.2 beta\n"});
};

TEST_F(SandboxTest, ACommandSeesItsOwnStation) {
  EXPECT_EQ(shell("uname -n; pwd; echo $WORD; cat /sys/class/net/eth0/mtu; getent hosts alpha; exit 7", 1)
                .wait()
                .status,
            7);
  EXPECT_EQ(output(), "beta\n/tmp\n\xff\n1500\n10.0.0.1        alpha\n");
}

TEST_F(SandboxTest, AStationReceivesOnTheCoreThatItIsGiven) {
  if (!may_steer() || strverscmp(read_file("/proc/sys/kernel/osrelease").c_str(), "6.6") < 0)
    GTEST_SKIP() << "this kernel may not report drops";
  const unsigned core = allowed_cores().back();
  sandbox_ = std::make_unique<Sandbox>(SandboxSpec{.stations = {{"alpha", "10.0.0.1", "fd00::1", {core}}}});
  const std::string script = "grep -x '[0,]*" + mask_of(core) + "' /sys/class/net/eth0/queues/rx-0/rps_cpus";
  EXPECT_EQ(shell(script).wait().status, 0);
}

TEST_F(SandboxTest, AChangeToAnInterfaceIsNewsAsSoonAsItIsMade) {
  // The last has more messages than the socket holds.
  for (const char* change : {"ip link set eth0 mtu 1400", "ip link set eth0 address 02:00:00:00:77:77",
                             "ip link set eth0 down", "ip link set eth0 name other",
                             "seq -f 'link set other mtu %g' 1000 1500 | ip -batch -", "ip link del other"}) {
    uint64_t before = sandbox_->interfaces_version();
    for (uint64_t now = 0; (now = sandbox_->interfaces_version()) != before;) before = now;
    ASSERT_EQ(shell(fmt::format("PATH=$PATH:/usr/sbin:/sbin; {}", change), 1).wait().status, 0) << output();
    EXPECT_NE(sandbox_->interfaces_version(), before) << change;
  }
}

TEST(Steering, AMaskHasAGroupForEach32Cores) {
  EXPECT_EQ(mask_of(31), "80000000");
  EXPECT_EQ(mask_of(69), "20,00000000,00000000");
}

TEST_F(SandboxTest, AMissingCommandSaysSo) {
  EXPECT_EQ(launch({"no-such-program"}).wait().status, 127);
  EXPECT_THAT(output(), HasSubstr("no-such-program: No such file"));
}

TEST_F(SandboxTest, StationsSendOnlyWhatTheyAreAskedTo) {
  EXPECT_EQ(launch({"bash", "-c", "echo >/dev/udp/alpha/9; echo >/dev/udp/fd00::1/9"}, 1).wait().status, 0)
      << output();
  EXPECT_THAT(sandbox_->frames_sent(), ElementsAre(0, 2));
}

TEST_F(SandboxTest, ASignalReachesACommandThatHasJustStarted) {
  const SandboxProcess sleeper = launch({"sleep", "100"});
  sleeper.signal(SIGTERM);
  const ProcessEnd end = sleeper.wait();
  EXPECT_EQ(end.status, 128 + SIGTERM);
  EXPECT_FALSE(end.was_told_to_stop);
}

TEST_F(SandboxTest, StoppingInterruptsAGrandchildInAnotherSession) {
  const SandboxProcess parent = shell(
      "setsid sh -c 'trap \"echo interrupted; exit\" INT; echo ready; while :; do sleep 0.01; done'; true");
  wait_for_output("ready");
  sandbox_->stop(60s);
  EXPECT_THAT(output(), HasSubstr("interrupted"));
  EXPECT_TRUE(parent.wait().was_told_to_stop);
}

TEST_F(SandboxTest, StoppingKillsWhatIgnoresIt) {
  const SandboxProcess stubborn = shell("trap '' INT; echo ready; sleep 100");
  wait_for_output("ready");
  sandbox_->stop(10ms);
  EXPECT_EQ(stubborn.wait().status, 128 + SIGKILL);
  EXPECT_TRUE(shell("echo too late").wait().was_told_to_stop);
  EXPECT_EQ(output(), "ready\n");
}

TEST_F(SandboxTest, AProcessEndsWithItsSandbox) {
  const SandboxProcess sleeper = launch({"sleep", "100"});
  sandbox_.reset();
  sleeper.signal(SIGTERM);
  EXPECT_EQ(sleeper.wait().status, 128 + SIGKILL);
}

}  // namespace
}  // namespace skein

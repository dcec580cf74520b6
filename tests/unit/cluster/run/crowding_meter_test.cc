#include "cluster/run/crowding_meter.hh"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/system_clocks.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

TEST(CrowdingMeter, NeedsNoThreadThatStillRuns) {
  const pid_t application = fork();
  ASSERT_GE(application, 0);
  if (application == 0) {
    while (read_clock(CLOCK_PROCESS_CPUTIME_ID) < 100ms) continue;
    kill(getpid(), SIGSTOP);
    _exit(0);
  }
  waitpid(application, nullptr, WUNTRACED);
  std::array<Waits, 2> seconds{{{.queued = 30ms}, {.queued = 1h}}};
  CrowdingMeter{}.add_to(seconds);
  kill(application, SIGKILL);
  waitpid(application, nullptr, 0);

  EXPECT_EQ(seconds[0].crowded, 30ms);
  EXPECT_GT(seconds[1].crowded, 0ms);
  EXPECT_LT(seconds[1].crowded, 1min);
}

}  // namespace
}  // namespace skein

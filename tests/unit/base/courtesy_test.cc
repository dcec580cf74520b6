#include "base/courtesy.hh"

#include <gtest/gtest.h>
#include <pthread.h>

#include <thread>

#include "base/files.hh"

namespace skein {
namespace {

bool is_blocked(int signal) {
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  return sigismember(&blocked, signal) == 1;
}

// A host's threads block signals, and one of them waits for those that concern it.
TEST(Courtesy, ReachesAThreadThatBlocksSignalsAndLeavesItAsItWas) {
  std::jthread{[] {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    {
      const Courtesy courtesy;
      EXPECT_FALSE(is_blocked(SIGRTMIN));
      EXPECT_TRUE(is_blocked(SIGINT));
    }
    EXPECT_TRUE(is_blocked(SIGRTMIN));
    if (std::filesystem::exists("/proc/self/timers")) {
      EXPECT_EQ(read_file("/proc/self/timers"), "");
    }
  }};
}

}  // namespace
}  // namespace skein

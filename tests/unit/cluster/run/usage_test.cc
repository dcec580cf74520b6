#include "cluster/run/usage.hh"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/files.hh"
#include "support/scratch_folder.hh"

namespace skein {
namespace {

TEST(StealMeter, ThreadsLoseOnlyWhatTheirCoresDo) {
  using std::chrono::milliseconds;
  const auto stolen_with = [](const ThreadPlan& threads) {
    const ScratchFolder folder;
    const auto steal = [&](const std::vector<int>& ticks) {
      std::string text = "cpu  0 0 0 0 0 0 0 0\n";
      for (size_t core = 0; core < ticks.size(); ++core)
        text += fmt::format("cpu{} 0 0 0 0 0 0 0 {}\n", core, ticks[core]);
      write_file(folder / "stat", text);
    };
    steal({100, 100, 100, 100, 100});
    StealMeter meter({0, 1, 2, 3}, threads, folder / "stat");
    steal({101, 130, 102, 104, 190});
    std::array<Waits, 1> seconds;
    meter.add_to(seconds);
    EXPECT_EQ(seconds[0].stolen, milliseconds{370});
    return seconds[0].stolen_from_threads;
  };
  EXPECT_EQ(stolen_with({.workers = 1}), milliseconds{300});
  EXPECT_EQ(stolen_with({.workers = 2}), milliseconds{340});
  EXPECT_EQ(stolen_with({.workers = 8}), milliseconds{370});
  EXPECT_EQ(stolen_with({.workers = 2, .own_cores = {0, 2}}), milliseconds{30});
}

}  // namespace
}  // namespace skein

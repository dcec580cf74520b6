#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "sim/core/simulation.hh"

namespace skein::sim {
namespace {

struct Options {
  std::string world;
  uint64_t from = 0, seeds = 1;
  bool trace = false, twice = false;
};

// Returns how many seeds failed.
uint64_t play_seeds(const std::string& name, const World& world, const Options& options) {
  const uint64_t stride = options.world.empty() ? world.stride : 1;
  uint64_t failed = 0, played = 0;
  std::map<std::string, uint64_t> counts;
  for (uint64_t seed = options.from; seed < options.from + options.seeds; seed += stride, ++played) {
    Simulation simulation(seed, options.trace);
    world.play(simulation);
    if (options.twice) {
      Simulation again(seed, false);
      world.play(again);
      simulation.require(again.digest() == simulation.digest(), "a second run of the seed differs");
    }
    for (const auto& [what, count] : simulation.counts()) counts[what] += count;
    if (const std::optional<std::string>& breach = simulation.breach()) {
      ++failed;
      fmt::print("--world {} --from {} --trace: {}\n", name, seed, *breach);
      std::fflush(stdout);
    }
  }
  for (const auto& [what, count] : counts) fmt::print("{:>10}  {}\n", count, what);
  fmt::print("{}: {} of {} seeds failed\n", name, failed, played);
  return failed;
}

}  // namespace
}  // namespace skein::sim

int main(int argc, char** argv) try {
  using skein::sim::World;
  skein::sim::Options options;
  CLI::App app{"Runs skein's own code under seeded faults, and checks its promises."};
  app.add_option("--world", options.world, "Only this one")->check(CLI::IsMember(World::all()));
  app.add_option("--from", options.from, "The first seed");
  app.add_option("--seeds", options.seeds, "How many");
  app.add_flag("--trace", options.trace, "Print what happens");
  app.add_flag("--twice", options.twice, "Check that each seed replays exactly");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(options.trace ? spdlog::level::info : spdlog::level::off);
  spdlog::set_pattern("             log: %v");

  uint64_t failed = 0;
  for (const auto& [name, world] : World::all()) {
    if (options.world.empty() || options.world == name) failed += play_seeds(name, *world, options);
  }
  return failed == 0 ? 0 : 1;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}

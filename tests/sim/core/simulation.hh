#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <queue>
#include <string>
#include <utility>
#include <vector>

#include "base/random.hh"
#include "base/time.hh"

namespace skein::sim {

// One thread, one clock and one source of chance. The seed decides everything that happens.
class Simulation {
 public:
  Simulation(uint64_t seed, bool tracing) : random_(key_of(seed, 0)), tracing_(tracing) {}

  Nanos now() const { return now_; }
  // Steps at one instant run in the order in which they were added.
  void after(Nanos delay, std::function<void()> step);
  // Runs steps until none is left.
  void run();
  // `check` is called after every step.
  void watch(std::function<void()> check) { checks_.push_back(std::move(check)); }

  uint32_t below(size_t bound) { return random_.below(static_cast<uint32_t>(bound)); }
  bool chance(double odds) { return random_.uniform() < odds; }
  Nanos between(Nanos least, Nanos most);

  // Goes into the trace, and into the digest by which two runs of a seed are compared.
  template <typename... Values>
  void note(fmt::format_string<Values...> format, Values&&... values) {
    record(fmt::format(format, std::forward<Values>(values)...));
  }
  // Records that something of interest happened, so that a world that never gets there shows.
  void count(const std::string& what) { ++counts_[what]; }
  // Keeps the first breach. The run goes on to its end.
  void require(bool holds, std::string_view promise);

  const std::optional<std::string>& breach() const { return breach_; }
  const std::map<std::string, uint64_t>& counts() const { return counts_; }
  uint64_t digest() const { return key_of(digest_, added_, now_.count()); }

 private:
  struct Step {
    Nanos time;
    uint64_t order;
    mutable std::function<void()> work;

    bool operator<(const Step& other) const {
      return std::tie(time, order) > std::tie(other.time, other.order);
    }
  };

  void record(const std::string& line);

  Random random_;
  const bool tracing_;
  Nanos now_{0};
  uint64_t added_ = 0, digest_ = 0;
  std::priority_queue<Step> steps_;
  std::vector<std::function<void()>> checks_;
  std::map<std::string, uint64_t> counts_;
  std::optional<std::string> breach_;
};

// A part of the system under faults, with its checks. `play` sets it up and calls Simulation::run.
struct World {
  World(std::string its_name, std::function<void(Simulation&)> its_play, uint64_t its_stride = 1);

  static std::map<std::string, const World*>& all();

  const std::function<void(Simulation&)> play;
  const uint64_t stride;  // Of a costly world, only every so many seeds are played among the other worlds'.
};

}  // namespace skein::sim

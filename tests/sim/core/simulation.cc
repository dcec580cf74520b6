#include "sim/core/simulation.hh"

namespace skein::sim {

void Simulation::after(Nanos delay, std::function<void()> step) {
  steps_.push({now_ + std::max(delay, Nanos{0}), added_++, std::move(step)});
}

void Simulation::run() {
  while (!steps_.empty()) {
    now_ = steps_.top().time;
    const std::function<void()> work = std::move(steps_.top().work);
    steps_.pop();
    work();
    for (const std::function<void()>& check : checks_) check();
  }
}

Nanos Simulation::between(Nanos least, Nanos most) {
  return least + Nanos{static_cast<int64_t>(random_.uniform() * static_cast<double>((most - least).count()))};
}

void Simulation::record(const std::string& line) {
  digest_ = key_of(digest_, now_.count(), std::hash<std::string>{}(line));
  if (tracing_) fmt::print("{:11.6f}  {}\n", to_seconds(now_), line);
}

void Simulation::require(bool holds, std::string_view promise) {
  if (holds || breach_) return;
  note("BREACH: {}", promise);
  breach_ = fmt::format("at {:.6f} s: {}", to_seconds(now_), promise);
}

World::World(std::string its_name, std::function<void(Simulation&)> its_play, uint64_t its_stride)
    : play(std::move(its_play)), stride(its_stride) {
  all()[std::move(its_name)] = this;
}

std::map<std::string, const World*>& World::all() {
  static std::map<std::string, const World*> worlds;
  return worlds;
}

}  // namespace skein::sim

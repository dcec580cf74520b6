#include "cluster/capacity/unpaced_engine.hh"

#include <thread>

#include "record/no_recorder.hh"

namespace skein {

UnpacedEngine::UnpacedEngine(const Network& network, const Demand& demand, const Placement& placement,
                             const ThreadPlan& threads)
    : recorder_(std::make_unique<NoRecorder>()),
      engine_({.network = network,
               .demand = demand,
               .placement = placement,
               .threads = threads,
               .recorder = *recorder_,
               .fence = fence_}) {}

UnpacedEngine::Mark UnpacedEngine::wait_for(RunTime time, Nanos longest) const {
  const auto deadline = std::chrono::steady_clock::now() + longest;
  while (engine_.progress() < time && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
  const Totals totals = engine_.totals();
  return {.progress = engine_.progress(), .hops = totals.releases.total, .packets = totals.synthetic.offered};
}

}  // namespace skein

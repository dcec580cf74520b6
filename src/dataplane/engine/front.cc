#include "dataplane/engine/front.hh"

namespace skein {
namespace {

EngineSetup setup_of_front(EngineSetup setup) {
  setup.threads = setup.threads.of_front();
  setup.is_front = true;
  return setup;
}

}  // namespace

Front::Front(const EngineSetup& host, const Worker::Shared& background)
    : setup(setup_of_front(host)),
      feed(background.lead->feed),
      worker({.setup = setup,
              .timeline = background.timeline,
              .pools = pools,
              .births = background.births,
              .downlinks = background.downlinks,
              .buckets = buckets,
              .queues = managed_queues,
              .exchange = exchange,
              .real_exits = real_exits,
              .ledger = ledger,
              .watermarks = watermarks,
              .transit = background.transit,
              .handoffs = background.handoffs,
              .mover = background.mover,
              .uplink_mover = background.uplink_mover,
              .lull = lull,
              .lead = background.lead,
              .real_counts = background.buckets.counts.back().data()},
             0) {
  for (unsigned number = 0; number < setup.threads.threads(); ++number) scheduler.emplace_back(*this, number);
}

Totals Front::add(Totals background, const Totals& front) {
  return background += {.emulator_drops = front.emulator_drops, .releases = front.releases};
}

}  // namespace skein

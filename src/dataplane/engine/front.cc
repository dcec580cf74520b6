#include "dataplane/engine/front.hh"

#include "dataplane/exchange/front_cut.hh"

namespace skein {
namespace {

EngineSetup setup_of_front(EngineSetup setup) {
  setup.threads = setup.threads.of_front();
  setup.is_front = true;
  setup.front_cut = cut_front(setup.network, setup.threads.slabs());
  return setup;
}

}  // namespace

Front::Front(const EngineSetup& host, const Worker::Shared& background)
    : setup(setup_of_front(host)),
      feed(background.lead->feed),
      pairs(*background.lead, setup.threads.slabs()) {
  const Worker::Shared shared{
      .setup = setup,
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
      .pairs = &pairs,
      .outlook = &outlook,
      .real_counts = std::span{background.buckets.counts}.last(setup.threads.slabs())};
  for (unsigned number = 0; number < setup.threads.slabs(); ++number)
    slabs.push_back(&workers.emplace_back(shared, number));
  for (unsigned number = 0; number < setup.threads.threads(); ++number) scheduler.emplace_back(*this, number);
}

Totals Front::add(Totals background, const Totals& front) {
  return background += {.emulator_drops = front.emulator_drops, .releases = front.releases};
}

}  // namespace skein

#include "dataplane/engine/pools.hh"

#include <algorithm>

namespace skein {

// Terminals' own links add to it. As a held outage ends, all that was sent in it is still in flight. One that
// is longer than the limit here has its memory made ready as it goes.
double PoolSizes::usual_life_s(const Scenario& scenario) {
  constexpr Nanos kUsual = std::chrono::milliseconds{80}, kLongest = std::chrono::milliseconds{250};
  Nanos longest{0};
  for (const TerminalGroup& group : scenario.terminal_groups) {
    const TerminalSettings& link = group.settings;
    const Nanos held =
        link.outages.holds() ? std::max(link.outages.outage, link.outages.outage_max) : Nanos{0};
    longest = std::max(longest, held + 2 * link.access_delay + link.delay_spread +
                                    (link.up_noise.jitter + link.down_noise.jitter) / 2);
  }
  return to_seconds(kUsual + std::min(longest, kLongest));
}

// By Little's law a host holds its packet rate times a packet's life. Pools are address space until they are
// used, so the bounds are generous: every packet of the run living for 30 s, up to 4 GiB of buffers.
PoolSizes PoolSizes::of(const EngineSetup& setup) {
  constexpr double kLongestLifeS = 30, kMostBuffers = Packet::kMaxBuffers;
  constexpr double kFrontsShare = 0.05;
  constexpr uint32_t kRealPackets = 1 << 19;  // 800 MB: 6 s of 1 Gbit/s.
  const double packets_per_s = setup.demand.packets_per_s();
  const double cached = 2.0 * BufferCache::kBatch * setup.threads.slabs();
  const double bursts = setup.demand.empty() ? 0 : 1 << 24;
  const double most = std::min(cached + bursts + packets_per_s * kLongestLifeS, kMostBuffers);
  const double share = setup.is_front ? kFrontsShare : setup.placement.shares[index_of(setup.host)];
  const double life_s = usual_life_s(setup.network.scenario());
  return {static_cast<uint32_t>(std::min(cached + packets_per_s * share * life_s, most)),
          static_cast<uint32_t>(most), kRealPackets};
}

}  // namespace skein

#include "dataplane/engine/pools.hh"

#include <algorithm>

namespace skein {

// By Little's law a host holds its packet rate times a packet's life. Pools are address space until they are
// used, so the bounds are generous: every packet of the run living for 30 s, up to 4 GiB of buffers.
PoolSizes PoolSizes::of(const EngineSetup& setup) {
  constexpr double kUsualLifeS = 0.08, kLongestLifeS = 30, kMostBuffers = Packet::kMaxBuffers;
  constexpr uint32_t kRealPackets = 1 << 19;  // 800 MB: 6 s of 1 Gbit/s.
  const double packets_per_s = setup.demand.packets_per_s();
  const double cached = 2.0 * BufferCache::kBatch * setup.threads.slabs();
  const double bursts = setup.demand.flows().empty() ? 0 : 1 << 24;
  const double most = std::min(cached + bursts + packets_per_s * kLongestLifeS, kMostBuffers);
  return {static_cast<uint32_t>(std::min(cached + packets_per_s / setup.placement.hosts * kUsualLifeS, most)),
          static_cast<uint32_t>(most), kRealPackets};
}

}  // namespace skein

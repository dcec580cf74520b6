#pragma once

#include <algorithm>

#include "dataplane/exchange/engine_setup.hh"
#include "dataplane/packet/buffer_pool.hh"

namespace skein {

// How many packets a host makes room for.
struct PoolSizes {
  uint32_t expected = 0;  // Synthetic packets in flight on an ordinary day.
  uint32_t synthetic = 0, real = 0;
  // One slab may have most of the hot buckets, and a list that grew as a slot starts would make it late.
  uint32_t in_a_fronts_slab = std::min(2 * expected, 400'000U);

  static PoolSizes of(const EngineSetup& setup);
  // The life of a packet that `expected` allows for.
  static double usual_life_s(const Scenario& scenario);
};

// The buffers of every packet on one host.
struct Pools {
  explicit Pools(const EngineSetup& setup)
      : sizes(PoolSizes::of(setup)),
        expected_per_worker(setup.is_front ? sizes.in_a_fronts_slab : sizes.expected / setup.threads.slabs()),
        buffers(sizes.expected, sizes.synthetic),
        real(sizes.real) {}

  size_t capacity() const { return size_t{sizes.synthetic} + sizes.real; }

  PoolSizes sizes;
  size_t expected_per_worker;
  BufferPool buffers;
  RealPool real;
};

}  // namespace skein

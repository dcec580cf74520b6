#pragma once

#include <vector>

#include "dataplane/engine/pools.hh"

namespace skein {

// The packets that a stopped engine holds, for a checked build to compare with those that its pools gave out.
// Whatever keeps a Packet from one turn to the next must add it, or that is taken for a leak.
class Census {
 public:
  void add(const Packet& packet) { (packet.is_real() ? real_ : synthetic_).push_back(packet.buffer()); }

  void reconcile(const Pools& pools) const {
    pools.buffers.audit.reconcile(synthetic_);
    pools.real.audit.reconcile(real_);
  }

 private:
  std::vector<uint32_t> synthetic_, real_;
};

}  // namespace skein

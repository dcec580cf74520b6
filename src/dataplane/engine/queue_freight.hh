#pragma once

#include <string>

#include "dataplane/engine/fates.hh"
#include "dataplane/engine/pools.hh"
#include "dataplane/engine/router_queue.hh"
#include "dataplane/exchange/real_exits.hh"

namespace skein {

// Turns the managed queues of a satellite that changes host into bytes, and back. Their packets count as
// sent to that `peer`, or received from it, by whichever worker has these Fates.
class QueueFreight {
 public:
  QueueFreight(const EngineSetup& setup, Pools& pools, RealExits& real_exits, Fates& fates, HostId peer)
      : setup_(setup), pools_(pools), real_exits_(real_exits), fates_(fates), peer_(index_of(peer)) {}

  // It leaves none.
  std::string pack(RouterQueueStore::Queues& queues);
  // Adds the real packets that came without payloads to
  // `detached`.
  void unpack(std::string_view bytes, NodeId satellite, RouterQueueStore& store,
              std::vector<RealPacket*>& detached);

 private:
  void pack_packet(HeldPacket held, std::string& bytes);
  bool unpack_queue(std::string_view& bytes, RouterQueue& queue, std::vector<RealPacket*>& detached);
  // These two leave `packet` empty if there is no buffer for it, and count it as dropped.
  bool unpack_synthetic(std::string_view& bytes, std::optional<Packet>& packet);
  bool unpack_real(std::string_view& bytes, std::optional<Packet>& packet,
                   std::vector<RealPacket*>& detached);

  const EngineSetup& setup_;
  Pools& pools_;
  RealExits& real_exits_;
  Fates& fates_;
  size_t peer_;
};

}  // namespace skein

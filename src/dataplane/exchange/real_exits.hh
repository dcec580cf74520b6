#pragma once

#include <optional>

#include "dataplane/exchange/engine_setup.hh"
#include "dataplane/exchange/exchange.hh"
#include "dataplane/packet/ports.hh"

namespace skein {

// The ways by which a real packet leaves the engine: to the edge, to another host, or dropped with a reason.
// Any thread may call it.
class RealExits {
 public:
  RealExits(const EngineSetup& setup, RealPool& pool, Exchange& exchange)
      : setup_(setup), pool_(pool), exchange_(exchange) {}

  // Before the first packet. Offline, there may be no edge.
  void connect(EdgePort* edge) { edge_ = edge; }
  EdgePort& edge() const { return *edge_; }

  // A worker holds a real packet by the same handle as any other. `time` is when it is at its router.
  Packet wrap(RealHandle packet);
  RealHandle unwrap(Packet packet, RunTime time);

  // Closes its account, and frees its payload wherever that is.
  void drop(RealHandle packet, Fate fate, Detail detail);
  // The same for one that has come from another host, and has got no buffer. The caller counts it.
  void drop_without_room(const RealPacket& packet);
  // Queues it for another host, or drops it if that host is lost.
  void send_to_host(RealHandle packet, HostId host, Bound bound);
  // It reached its last router at `reached`, and enters its endpoint's link at `enters`. The edge takes it
  // from there, unless the endpoint is in a cell.
  void hand_to_edge(Packet packet, RunTime reached, RunTime enters);
  // To the edge of its destination's host.
  void send_home(RealHandle packet);
  // For one that is going up to a cell or down to one, and is due at its keeper at packet->time.
  void send_to_keeper(RealHandle packet);
  // The same for one that another host has sent here. If hosts are being lost, this may not be its keeper's.
  void post_to_keeper(RealHandle packet);
  // Its TTL ends at its router. Returns the ICMP message that the router sends at `answered`, if any.
  std::optional<Packet> expire(Packet packet, RunTime time, RunTime answered);

 private:
  void free_payload(const RealPacket& packet);
  uint32_t cell_for(const RealPacket& packet) const;

  const EngineSetup& setup_;
  RealPool& pool_;
  Exchange& exchange_;
  EdgePort* edge_ = nullptr;
};

}  // namespace skein

#pragma once

#include <span>

#include "base/host_set.hh"
#include "dataplane/packet/real_packet.hh"

namespace skein {

// The two interfaces between the edge, where applications attach, and the engine.

// When, at the earliest, the packets that one share of the endpoints has yet to inject reach their routers.
struct EdgeMarks {
  RunTime watermark{};              // At satellites.
  RunTime at_gateways = watermark;  // Earlier by at most an uplink's delay: see uplink_trail.hh.
  HostSet hosts = ~HostSet{0};      // Those two are for these hosts, and for this one.
  RunTime elsewhere = watermark;
  RunTime into_cells = kNever;  // Those from members of cells are sent no sooner than this.
};

// The engine, as one share of the endpoints sees it. For one thread at a time. No call waits.
class EnginePort {
 public:
  virtual ~EnginePort() = default;

  // The packet reaches router packet->node, on any host, at packet->time. Call as soon as that is known: the
  // edge has booked the first link, set `hops`, `propagation` and `bound_for`, and checked the TTL. One for
  // its sender's cell has booked nothing, and its time is when it was sent. One between endpoints that
  // meet on the ground goes straight to its receiver's edge.
  virtual void inject(RealHandle packet) noexcept = 0;

  // The engine runs no window past these.
  virtual void advance(const EdgeMarks& marks) noexcept = 0;

  // For each host, a time. Every packet that reached its last satellite on that host before then has been
  // given to EdgePort::arrive. A lost host's is kNever.
  virtual void read_progress(std::span<RunTime> hosts) const noexcept = 0;
};

// The edge, as the engine sees it. Every host has one, with or without endpoints. Any thread may call it.
class EdgePort {
 public:
  virtual ~EdgePort() = default;

  // The packet's destination is on this host. It has passed its last router's own bucket, and enters the link
  // from packet->node to its endpoint at packet->time; the edge books that link. Packets from one router come
  // in order. The engine has counted the release of every hop so far, and has checked the TTL. One that
  // has landed from a cell has crossed that link too, and is due at packet->time.
  virtual void arrive(RealHandle packet) noexcept = 0;

  // The packet is dropped at packet->node at packet->time. The edge writes its Ending, and counts it.
  virtual void drop(RealHandle packet, Fate fate, Detail detail) noexcept = 0;

  // Drops a packet whose TTL ends at packet->node. Returns the ICMP message that this router sends at
  // `answered`, or null if it sends none.
  virtual RealHandle expire(RealHandle packet, RunTime answered) noexcept = 0;
};

}  // namespace skein

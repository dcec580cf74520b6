#pragma once

#include <vector>

#include "dataplane/exchange/engine_setup.hh"
#include "dataplane/exchange/exchange.hh"

namespace skein {

// One worker's parcels for the other workers and hosts. Posting one costs several cache misses at each end,
// so it stays open for as long as its packets' links allow.
class Post {
 public:
  Post(const EngineSetup& setup, Exchange& exchange, Watermarks& watermarks, unsigned worker);

  Outbox<TimedPacket>& to_worker(unsigned worker) { return to_worker_[worker]; }
  Outbox<TimedPacket>& to_keeper(unsigned worker) { return to_worker_[to_worker_.size() / 2 + worker]; }
  std::span<const Outbox<TimedPacket>> to_workers() const { return to_worker_; }
  HostOutbox& to_host(HostId host) { return to_host_[index_of(host)]; }

  // Posts what cannot wait, once the worker has run the windows before `now`. Returns when the first packet
  // that it still holds for another worker is due.
  RunTime flush(RunTime now);

  SpareParcels<TimedPacket> packet_spares;
  SpareParcels<ShortCrossing> short_spares;
  SpareParcels<Crossing> crossing_spares;
  SpareParcels<CrossingShare> share_spares;

 private:
  Watermarks& watermarks_;
  unsigned worker_;
  Nanos post_every_;
  std::vector<Outbox<TimedPacket>> to_worker_;  // Then, if there are cells, one for each worker's.
  std::vector<HostOutbox> to_host_;
};

}  // namespace skein
